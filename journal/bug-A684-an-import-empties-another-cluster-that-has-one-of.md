# A684. `import --overwrite` empties another cluster that has one of the config's addresses

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** A config still listed a node whose address had passed to another cluster, with the same password and another peer secret. `import --overwrite` deleted all of that cluster's keys, and said "verified".

**Cause.** The roll call removed only nodes that answered with another name. One that refused the handshake counted as silent, and stayed. The import then took any gateway that accepted the password.

**Fix.** A gateway gives its cluster's id in `INFO server`. The import uses only one that gives the id which the roll call found, with `--dir` too, and fails if the roll call found none. Every other command proves the peer secret, and so never reached such a node.

**Cost.** One more round trip. **Test.** The case A684.
