# E701. One command of a named user stalls its worker for seconds

**Open.**
