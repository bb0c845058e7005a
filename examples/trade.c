// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     cc -Iclients/c examples/trade.c -Ltarget/release -ltidemark -o trade && ./trade 127.0.0.1:6379
//
// A session loses only its newest operations, so a credit can never outlive its debit. What is left
// to handle is a debit with no credit: a rollback took the credit, or the payee's shard would not run
// it. From the debit on, the gold is in the trade's hands. It does not return or give up until the
// gold is in one purse or the other.

#include <inttypes.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <threads.h>

#include "tidemark.h"

static const struct timespec PAUSE = {.tv_nsec = 100 * 1000 * 1000};

// Even if the session has a timeout, this waits as long as it takes to learn whether the command ran.
static tidemark_status run(tidemark_session session, const char *name, const char *player, uint32_t amount) {
    char key[128], digits[16];
    if (snprintf(key, sizeof key, "gold:{%s}", player) >= (int)sizeof key) return TIDEMARK_BAD_ARGUMENT;
    snprintf(digits, sizeof digits, "%" PRIu32, amount);
    tidemark_bytes args[] = {{name, strlen(name)}, {key, strlen(key)}, {digits, strlen(digits)}};
    tidemark_status status = tidemark_execute(session, args, 3, NULL);
    return status == TIDEMARK_IN_DOUBT ? tidemark_resolve(session, NULL) : status;
}

static tidemark_status wait_committed(tidemark_session session) {
    tidemark_status status;
    do status = tidemark_wait_committed(session);
    while (status == TIDEMARK_UNAVAILABLE);
    return status;
}

static bool has_no_effect(tidemark_status status) {
    return status == TIDEMARK_COMMAND_ERROR || status == TIDEMARK_REFUSED ||
           status == TIDEMARK_UNAVAILABLE || status == TIDEMARK_BAD_ARGUMENT;
}

// Offers the gold to each in turn until one takes it. If that is not the payee, `refusal` says why.
static tidemark_status credit(tidemark_session session, const char *payer, const char *payee,
                              uint32_t amount, tidemark_status *refusal) {
    for (;;) {
        *refusal = run(session, "INCRBY", payee, amount);
        if (!has_no_effect(*refusal)) return *refusal;
        tidemark_status paid_back = run(session, "INCRBY", payer, amount);
        if (!has_no_effect(paid_back)) return paid_back;
        thrd_sleep(&PAUSE, NULL);
    }
}

// `debit` is the number of the debit while it stands, and otherwise 0.
static tidemark_status attempt(tidemark_session session, const char *payer, const char *payee,
                               uint32_t amount, uint64_t *debit) {
    tidemark_status status, refusal;
    if (*debit == 0) {
        status = run(session, "DEBIT", payer, amount);
        // The balance that it saw could still be undone.
        if (status == TIDEMARK_COMMAND_ERROR && strncmp(tidemark_message(), "INSUFFICIENT", 12) == 0)
            return wait_committed(session);
        if (status != TIDEMARK_OK) return status;
        tidemark_issued(session, debit);
    }
    status = credit(session, payer, payee, amount, &refusal);
    if (status == TIDEMARK_OK) status = wait_committed(session);
    return status == TIDEMARK_OK ? refusal : status;
}

// With TIDEMARK_OK, the trade is committed, or else the payer cannot afford it.
//
// If the payee cannot take the gold, the payer gets it back, and the reason is the status. A
// rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
// The gold can end in neither purse only if the session expires, by default a day into an outage.
tidemark_status trade(tidemark_session session, const char *payer, const char *payee, uint32_t amount,
                      bool *is_paid) {
    uint64_t start, debit = 0;
    tidemark_issued(session, &start);
    for (;;) {
        tidemark_status status = attempt(session, payer, payee, amount, &debit);
        *is_paid = status == TIDEMARK_OK && debit != 0;
        if (status != TIDEMARK_ROLLBACK) return status;

        tidemark_rollback rollback;
        tidemark_get_rollback(session, &rollback);
        if (rollback.kept < start) return status;
        printf("%s\n", tidemark_message());
        if ((status = tidemark_acknowledge(session)) != TIDEMARK_OK) return status;
        // If both halves are gone, start again.
        // Otherwise the payer has paid for good, and only the credit is owed.
        if (debit > rollback.kept) debit = 0;
    }
}

int main(int argc, char **argv) {
    tidemark_client client;
    tidemark_session session = {0};
    tidemark_status status = tidemark_connect(argc > 1 ? argv[1] : "127.0.0.1:6379", NULL, &client);
    if (status == TIDEMARK_OK) status = tidemark_session_new(client, &session);
    if (status == TIDEMARK_OK) status = run(session, "SET", "ann", 100);
    if (status == TIDEMARK_OK) status = run(session, "SET", "bob", 0);
    if (status == TIDEMARK_OK) status = wait_committed(session);
    for (int turn = 0; turn < 2 && status == TIDEMARK_OK; turn++) {
        bool is_paid;
        status = trade(session, "ann", "bob", 70, &is_paid);
        if (status == TIDEMARK_OK) printf("ann %s bob 70\n", is_paid ? "paid" : "cannot pay");
    }
    if (status != TIDEMARK_OK) fprintf(stderr, "%s\n", tidemark_message());
    tidemark_session_free(session);
    tidemark_client_free(client);
    return status != TIDEMARK_OK;
}
