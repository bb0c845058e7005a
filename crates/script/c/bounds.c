#include "bounds.h"

#include <stdlib.h>
#include <unistd.h>

static uint64_t secret[3];
static _Thread_local int has_lacked_memory;

__attribute__((constructor)) static void draw_secret(void) {
  if (getentropy(secret, sizeof secret) != 0) abort();
}

static uint64_t folded_product(uint64_t a, uint64_t b) {
  __uint128_t product = (__uint128_t)a * b;
  return (uint64_t)product ^ (uint64_t)(product >> 64);
}

uint64_t tidemark_scatter(uint64_t key, uint64_t salt) {
  return folded_product(folded_product(key ^ secret[0], salt ^ secret[1]), secret[2] | 1);
}

void tidemark_note_lack(void) { has_lacked_memory = 1; }

int tidemark_take_lack(void) {
  int has_lacked = has_lacked_memory;
  has_lacked_memory = 0;
  return has_lacked;
}
