# D675. A slow archive holds deleted files open, and the cluster's writes stop

**Open.**
