# A634. Jobs that nobody was given are lost with their gateway

**Open.**
