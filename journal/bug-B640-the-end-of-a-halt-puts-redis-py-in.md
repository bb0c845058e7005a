# B640. The end of a halt puts redis-py in another database

**Open.**
