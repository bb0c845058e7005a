# A619. A gateway is cut from one node, but hears the leader

**Open.**
