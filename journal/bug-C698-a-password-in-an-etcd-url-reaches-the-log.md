# C698. A password in an etcd URL reaches the log, `status` and the page

**Open.**
