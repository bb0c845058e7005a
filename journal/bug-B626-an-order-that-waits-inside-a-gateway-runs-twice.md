# B626. With no fault, an order that waits inside a gateway is paid twice

**Open.**
