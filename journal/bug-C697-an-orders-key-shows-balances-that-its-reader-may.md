# C697. An order's key shows balances that its reader may not see

**Open.**
