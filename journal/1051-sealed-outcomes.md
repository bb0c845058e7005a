# Sealed outcomes

An order's key held its steps' replies, so a user who might read only orders saw balances ([C697](bug-C697-an-orders-key-shows-balances-that-its-reader-may.md)). A repeat must still get those replies, also after a restore or a promotion.

These options were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Hide outcomes in the gateway's replies | `GETRANGE`, `BITFIELD`, `LCS` and scripts read a string in pieces |
| Refuse a chain whose key some user may read without its steps' keys | Native clients pass no gateway, and users change afterwards |
| Store no replies | A repeat would not get the same outcome |
| Encrypt under a secret of the cluster | A restored cluster and a standby have other secrets |
| A new type of value, which no command reads | It closes the hole wholly, but changes the store, the log, backups and `changes`, and the key is promised to be a string |
| Encrypt under the steps | Chosen |

The stored digest is half of a hash of the steps. The other half is the secret, and a repeat has it, since it sends the same steps, which its user must be allowed. The text is padded to 32 bytes, or its length would give a balance's digits. A trade's outcome grows from about 48 bytes to 93.

**Limit.** Someone who may read the key and can guess the steps exactly can test guesses against the digest, and then decrypt. Closing that takes the new type.
