# E116. A new leader blames the first machines that reach it

**Fixed.** It lost nothing.

**How it showed.** `nobody_is_blamed_while_every_machine_is_starved` failed once [quicker commits](315-a-lone-write.md) had shifted its draws. Every machine kept pausing, the lead changed, and two machines were put out for 30 s.

**Cause.** A machine is sick if it is four times as late as the median, and one that has reported no lateness counts as never late. After 0.1 s the new leader had heard from only two of six, so the median was zero.

**Fix.** A leader judges nobody in its first lease, which is four heartbeats. The story is unchanged.
