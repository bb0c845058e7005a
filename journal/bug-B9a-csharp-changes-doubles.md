# B9a. C# changes some doubles

**How it showed.** A score of 0.84551240822557006 came back as 0.84551240822556994.

**Cause.** On Mono and .NET Framework, the format `R` does not always name the same double.

**Fix.** A number is sent with 17 digits, or a float with 9, unless a correctly rounded division shows that its brief form is exact. So 0.1 is still
stored as `0.1`.

**Test.** `clients/csharp/tests/Misuse.cs`. The shared scenarios give a driver only bytes, so they cannot show it.

**Cost.** None to speak of.

**An independent attempt to break it.** It encoded 300,000 doubles and as many floats on Mono, and read them back with another parser. None changed.

**A second attempt.** By reading, the division is exact for every brief form that has no exponent.
