# A637. With no fault, `tidemark restart` makes default ioredis commit without its `WATCH`

**Open.**
