#include "bounds.h"

#include <stdlib.h>
#include <string.h>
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

unsigned int tidemark_hash_long(const char *text, size_t length) {
  enum { LANES = 4 };
  const uint64_t odd = 0x9e3779b97f4a7c15;
  uint64_t lanes[LANES] = {0}, words[LANES], hash = length;
  const size_t last = length - sizeof words;
  for (size_t at = 0; at < length; at += sizeof words) {
    memcpy(words, text + (at < last ? at : last), sizeof words);
    for (int lane = 0; lane < LANES; lane++) {
      const uint64_t mixed = (lanes[lane] ^ words[lane]) * odd;
      lanes[lane] = mixed ^ mixed >> 32;
    }
  }
  for (int lane = 0; lane < LANES; lane++) hash = (hash ^ lanes[lane]) * odd;
  return hash >> 32;
}
