# E681. A few writes upload the whole cluster every ten minutes

**Open.**
