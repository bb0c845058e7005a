# D721. Beside a bulk load, a pause of 1.5 s ends a socket.io server

**Open.**
