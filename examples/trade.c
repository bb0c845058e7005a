// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     cc -Iclients/c examples/trade.c -Ltarget/release -ltidemark -o trade && ./trade 127.0.0.1:6379
//
// A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
// process dies half-way.

#include <stdbool.h>
#include <stdio.h>
#include <string.h>

#include "tidemark.h"

static tidemark_bytes text(const char *string) { return (tidemark_bytes){string, strlen(string)}; }

// With TIDEMARK_OK, the trade is committed, or else the payer cannot afford it.
tidemark_status trade(tidemark_session session, const char *payer_key, const char *payee_key,
                      const char *amount, bool *is_paid) {
    tidemark_bytes debit[] = {text("DEBIT"), text(payer_key), text(amount)};
    // The debit of 0 refuses the trade if the payee's key is not a purse.
    tidemark_bytes check[] = {text("DEBIT"), text(payee_key), text("0")};
    tidemark_bytes credit[] = {text("INCRBY"), text(payee_key), text(amount)};
    tidemark_status status = tidemark_chain(session, (tidemark_command[]){{debit, 3}, {check, 3}, {credit, 3}}, 3, NULL);
    // Even if the session has a timeout, this waits as long as it takes to learn the outcome.
    if (status == TIDEMARK_IN_DOUBT) status = tidemark_resolve(session, NULL);
    *is_paid = status == TIDEMARK_OK;
    bool is_short = status == TIDEMARK_COMMAND_ERROR && strncmp(tidemark_message(), "INSUFFICIENT", 12) == 0;
    return is_short ? TIDEMARK_OK : status;
}

static tidemark_status set(tidemark_session session, const char *key, const char *value) {
    return tidemark_execute(session, (tidemark_bytes[]){text("SET"), text(key), text(value)}, 3, NULL);
}

int main(int argc, char **argv) {
    tidemark_client client;
    tidemark_session session = {0};
    tidemark_status status = tidemark_connect(argc > 1 ? argv[1] : "127.0.0.1:6379", NULL, &client);
    if (status == TIDEMARK_OK) status = tidemark_session_new(client, &session);
    if (status == TIDEMARK_OK) status = set(session, "gold:{ann}", "100");
    if (status == TIDEMARK_OK) status = set(session, "gold:{bob}", "0");
    if (status == TIDEMARK_OK) status = tidemark_wait_committed(session);
    for (int turn = 0; turn < 2 && status == TIDEMARK_OK; turn++) {
        bool is_paid;
        status = trade(session, "gold:{ann}", "gold:{bob}", "70", &is_paid);
        if (status == TIDEMARK_OK) printf("ann %s bob 70\n", is_paid ? "paid" : "cannot pay");
    }
    if (status != TIDEMARK_OK) fprintf(stderr, "%s\n", tidemark_message());
    tidemark_session_free(session);
    tidemark_client_free(client);
    return status != TIDEMARK_OK;
}
