/* What the patches in build.rs use. */

#ifndef tidemark_bounds_h
#define tidemark_bounds_h

#include <stddef.h>
#include <stdint.h>

/* Whether a table has over 1,024 nodes. If all of so many collide, a pass over them takes a millisecond. */
#define is_large(t) ((t)->lsizenode > 10)

/* A key's node in a large table. The nodes' address is mixed in, so one table's order tells nothing of the next's. */
#define scattered(t, key) \
  gnode(t, tidemark_scatter(key, (uintptr_t)(t)->node + (t)->lsizenode) >> (64 - (t)->lsizenode))

uint64_t tidemark_scatter(uint64_t key, uint64_t salt);

/* Whether a string of this length is hashed by the word, and not by the byte as in Redis. */
#define is_long(length) ((length) > 1024)

unsigned int tidemark_hash_long(const char *text, size_t length);

/* An allocation of this thread's has failed. */
void tidemark_note_lack(void);

/* Whether one has since the last call. */
int tidemark_take_lack(void);

#endif
