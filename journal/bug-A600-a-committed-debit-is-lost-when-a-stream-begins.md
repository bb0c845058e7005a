# A600. One machine dies. A debit that was called committed is lost, its credit survives, and the session is never told

**Open.**
