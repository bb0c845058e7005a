# D614. A drain hands a shard to a hung disk

**Fixed.** An independent tester of earlier testers' leads found it in 0.4.0.

**How it showed.** A drain handed a shard that was only read to a node whose disk hung, and it answered nothing for four seconds.

**Cause.** An idle shard's hung copy still holds all that is committed, and a move asked nothing more.

**Fix.** A node whose trial write has hung for half a second takes no shard, by any kind of move.

**Cost.** A disk that hung within the last second and a half may still be given one, for about a second.

**Test.** Its case in `tests/bugs/cases`.
