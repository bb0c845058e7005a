// What only C can get wrong: `misuse GATEWAY`. `clients/scenarios` has the rules for every library.

#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <threads.h>
#include <unistd.h>

#include "tidemark.h"

#define EXPECT(condition) \
    ((condition) ? (void)0 : (fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, tidemark_message()), _Exit(1)))
#define GIVES(status, call) EXPECT((call) == TIDEMARK_##status)
#define WORD(text) {text, sizeof text - 1}

static const tidemark_bytes INCR[] = {WORD("INCR"), WORD("misuse")};
static const char *gateway;
static tidemark_client client;
static tidemark_session session;
static tidemark_queue queue;

static void every_session_function_gives(tidemark_status status, tidemark_session it) {
    const char *token;
    uint64_t number;
    tidemark_rollback rollback;
    const tidemark_reply *reply = &(tidemark_reply){0};
    EXPECT(tidemark_execute(it, INCR, 2, &reply) == status && reply == NULL);
    EXPECT(tidemark_wait_committed(it) == status && tidemark_resolve(it, NULL) == status);
    EXPECT(tidemark_acknowledge(it) == status && tidemark_get_rollback(it, &rollback) == status);
    EXPECT(tidemark_token(it, &token) == status && tidemark_set_timeout(it, 1) == status);
    EXPECT(tidemark_issued(it, &number) == status && tidemark_committed(it, &number) == status);
    EXPECT(tidemark_start_execute(queue, it, INCR, 2, 0) == status);
    EXPECT(tidemark_start_wait_committed(queue, it, 0) == status && tidemark_start_resolve(queue, it, 0) == status);
}

static void nulls_and_impossible_lengths_are_refused(void) {
    tidemark_client no_client;
    tidemark_session no_session;
    GIVES(BAD_ARGUMENT, tidemark_connect(NULL, NULL, &no_client));
    GIVES(BAD_ARGUMENT, tidemark_connect(gateway, NULL, NULL));
    GIVES(BAD_ARGUMENT, tidemark_connect(gateway, &(tidemark_options){.password = "\xff"}, &no_client));
    GIVES(CANNOT_CONNECT, tidemark_connect("no port", NULL, &no_client));
    GIVES(BAD_ARGUMENT, tidemark_session_new(client, NULL));
    GIVES(BAD_ARGUMENT, tidemark_resume(client, NULL, &no_session));
    EXPECT(no_client.id == 0 && no_session.id == 0);
    GIVES(BAD_ARGUMENT, tidemark_execute(session, NULL, 2, NULL));
    GIVES(BAD_ARGUMENT, tidemark_execute(session, INCR, 0, NULL));
    GIVES(BAD_ARGUMENT, tidemark_execute(session, INCR, -1, NULL));
    GIVES(BAD_ARGUMENT, tidemark_execute(session, (tidemark_bytes[]){WORD("GET"), {NULL, 1}}, 2, NULL));
    GIVES(BAD_ARGUMENT, tidemark_start_execute(queue, session, (tidemark_bytes[]){{"GET", -1}}, 1, 0));
    GIVES(OK, tidemark_execute(session, (tidemark_bytes[]){WORD("GET"), {NULL, 0}}, 2, NULL));
    EXPECT(tidemark_token(session, NULL) == TIDEMARK_BAD_ARGUMENT && tidemark_issued(session, NULL) == TIDEMARK_BAD_ARGUMENT);
    EXPECT(tidemark_queue_new(NULL) == TIDEMARK_BAD_ARGUMENT && tidemark_next(queue, NULL) == TIDEMARK_BAD_ARGUMENT);
}

static void freed_and_foreign_handles_are_refused(void) {
    tidemark_session freed, next;
    GIVES(OK, tidemark_session_new(client, &freed));
    GIVES(OK, tidemark_session_free(freed));
    GIVES(OK, tidemark_session_new(client, &next));
    uint64_t ids[] = {0, 1, 2, 3, -1, (uintptr_t)&freed, freed.id, client.id, queue.id};
    for (size_t at = 0; at < sizeof ids / sizeof *ids; at++) {
        every_session_function_gives(TIDEMARK_BAD_HANDLE, (tidemark_session){ids[at]});
        GIVES(BAD_HANDLE, tidemark_session_free((tidemark_session){ids[at]}));
    }
    GIVES(BAD_HANDLE, tidemark_client_free((tidemark_client){session.id}));
    GIVES(BAD_HANDLE, tidemark_queue_free((tidemark_queue){client.id}));
    GIVES(BAD_HANDLE, tidemark_poll((tidemark_queue){session.id}, 0, NULL));
    GIVES(BAD_HANDLE, tidemark_start_execute((tidemark_queue){0}, next, INCR, 2, 0));
    GIVES(OK, tidemark_execute(next, INCR, 2, NULL));
}

static void finish(tidemark_queue it) {
    for (size_t ready = 0; ready == 0;) GIVES(OK, tidemark_poll(it, 1000, &ready));
}

static void a_session_is_busy_until_its_completion_is_taken_even_if_it_is_freed(void) {
    tidemark_session busy;
    tidemark_completion done;
    GIVES(OK, tidemark_session_new(client, &busy));
    GIVES(OK, tidemark_start_execute(queue, busy, (tidemark_bytes[]){WORD("ECHO"), WORD("hello")}, 2, 7));
    finish(queue);
    every_session_function_gives(TIDEMARK_BUSY, busy);
    GIVES(OK, tidemark_session_free(busy));
    GIVES(OK, tidemark_next(queue, &done));
    EXPECT(done.tag == 7 && done.status == TIDEMARK_OK && memcmp(done.reply->bytes, "hello", 5) == 0);
    GIVES(NOTHING, tidemark_next(queue, &done));
    GIVES(OK, tidemark_poll(queue, -1, NULL)); // Nothing is under way, so it does not wait.
}

// Another thread may free a session at any moment, so it must not matter that one has by now.
static void what_a_call_has_just_given_outlives_its_session(void) {
    tidemark_session it;
    const tidemark_reply *reply;
    const char *token;
    GIVES(OK, tidemark_session_new(client, &it));
    GIVES(OK, tidemark_execute(it, (tidemark_bytes[]){WORD("ECHO"), WORD("hello")}, 2, &reply));
    GIVES(OK, tidemark_session_free(it));
    EXPECT(reply->type == TIDEMARK_BYTES && reply->length == 5 && memcmp(reply->bytes, "hello", 5) == 0);

    GIVES(OK, tidemark_session_new(client, &it));
    GIVES(OK, tidemark_token(it, &token));
    GIVES(OK, tidemark_session_free(it));
    GIVES(OK, tidemark_resume(client, token, &it));
    GIVES(OK, tidemark_session_free(it));
}

static void a_reply_that_was_never_taken_must_be_resolved(void) {
    tidemark_queue dropped;
    const tidemark_reply *reply;
    const char *token;
    GIVES(OK, tidemark_queue_new(&dropped));
    GIVES(OK, tidemark_start_execute(dropped, session, (tidemark_bytes[]){WORD("ECHO"), WORD("debit")}, 2, 0));
    finish(dropped);
    GIVES(OK, tidemark_queue_free(dropped));
    GIVES(UNRESOLVED, tidemark_execute(session, INCR, 2, NULL));
    GIVES(UNRESOLVED, tidemark_wait_committed(session));
    GIVES(UNRESOLVED, tidemark_token(session, &token));
    GIVES(OK, tidemark_resolve(session, &reply));
    EXPECT(reply->length == 5 && memcmp(reply->bytes, "debit", 5) == 0);
    GIVES(NOTHING, tidemark_resolve(session, &reply));
}

static void nested_arrays_keep_their_shape(void) {
    const tidemark_reply *reply;
    GIVES(OK, tidemark_execute(session, (tidemark_bytes[]){WORD("ZADD"), WORD("z"), WORD("1.5"), WORD("a"), WORD("2"), WORD("b")}, 6, NULL));
    GIVES(OK, tidemark_execute(session, (tidemark_bytes[]){WORD("ZMPOP"), WORD("1"), WORD("z"), WORD("MIN"), WORD("COUNT"), WORD("2")}, 6, &reply));
    const tidemark_reply *pairs = reply->elements[1].elements;
    EXPECT(reply->length == 2 && reply->elements[0].bytes[0] == 'z' && reply->elements[1].length == 2);
    EXPECT(pairs[0].elements[1].real == 1.5 && pairs[1].elements[0].bytes[0] == 'b' && pairs[1].elements[1].real == 2);
}

static atomic_bool is_over;
static _Atomic uint64_t contested;

// Uses and frees whichever session and queue there are, as the other threads do.
static int contend(void *unused) {
    while (!is_over) {
        tidemark_session it = {contested};
        tidemark_status status = tidemark_execute(it, INCR, 2, NULL);
        EXPECT(status == TIDEMARK_OK || status == TIDEMARK_BUSY || status == TIDEMARK_BAD_HANDLE);
        tidemark_start_execute(queue, it, INCR, 2, 0);
        tidemark_poll(queue, 0, NULL);
        tidemark_next(queue, &(tidemark_completion){0});
        tidemark_session_free(it);
        GIVES(OK, tidemark_session_new(client, &it));
        tidemark_session_free((tidemark_session){atomic_exchange(&contested, it.id)});
    }
    return unused != NULL;
}

static void a_child_forked_among_contending_threads_is_refused_and_can_connect_again(void) {
    thrd_t threads[3];
    for (int at = 0; at < 3; at++) thrd_create(&threads[at], contend, NULL);
    for (int child = 0, status; child < 40; child++) {
        if (fork() == 0) {
            alarm(60);
            every_session_function_gives(TIDEMARK_ENDED, session);
            GIVES(ENDED, tidemark_poll(queue, 0, NULL));
            EXPECT(tidemark_session_free(session) == TIDEMARK_ENDED && tidemark_client_free(client) == TIDEMARK_ENDED);
            GIVES(OK, tidemark_connect(gateway, NULL, &client));
            GIVES(OK, tidemark_session_new(client, &session));
            GIVES(OK, tidemark_execute(session, INCR, 2, NULL));
            _Exit(0);
        }
        EXPECT(wait(&status) > 0 && status == 0);
    }
    is_over = 1;
    for (int at = 0; at < 3; at++) thrd_join(threads[at], NULL);
}

// By now the main thread's own variables have been destroyed.
static void a_session_outlives_its_client_and_works_while_the_process_exits(void) {
    GIVES(OK, tidemark_client_free(client));
    GIVES(BAD_HANDLE, tidemark_client_free(client));
    GIVES(OK, tidemark_execute(session, INCR, 2, NULL));
    GIVES(OK, tidemark_wait_committed(session));
    GIVES(OK, tidemark_session_free(session));
}

int main(int argc, char **argv) {
    EXPECT(argc == 2);
    GIVES(OK, tidemark_connect(gateway = argv[1], NULL, &client));
    GIVES(OK, tidemark_session_new(client, &session));
    GIVES(OK, tidemark_queue_new(&queue));
    nulls_and_impossible_lengths_are_refused();
    freed_and_foreign_handles_are_refused();
    a_session_is_busy_until_its_completion_is_taken_even_if_it_is_freed();
    a_reply_that_was_never_taken_must_be_resolved();
    what_a_call_has_just_given_outlives_its_session();
    nested_arrays_keep_their_shape();
    a_child_forked_among_contending_threads_is_refused_and_can_connect_again();
    return atexit(a_session_outlives_its_client_and_works_while_the_process_exits);
}
