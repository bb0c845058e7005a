# A636. node-redis 6 drops a debit that waited 5 s, and sends its credit on the same session

**Open.**
