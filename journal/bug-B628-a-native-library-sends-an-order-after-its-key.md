# B628. The native libraries resend an order after its key has expired

**Open.**
