# D605. The leader's machine loses one path and then dies, and the other two stop for good

**Open.**
