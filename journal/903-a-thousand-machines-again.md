# 903. A thousand machines, asked for again

**Questions that 32 cores cannot answer.** [900](900-a-thousand-machines.md)'s three are still open at 1,000 machines. It left two more:

1. Is each sick verdict true of its machine, in the seconds before it?
2. Does a cluster on real machines stay level for 15 minutes while they fail, or do stand-in copies and verdicts pile up?
