// The driver of the C library.

#define main example_main
#include "../../../examples/trade.c"
#undef main

#include <inttypes.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MAX_WORDS = 64, MAX_SESSIONS = 8, ABANDONED = 100 };

static char gateway[64], names[MAX_SESSIONS][16];
static tidemark_client client;
static tidemark_session sessions[MAX_SESSIONS];

static tidemark_session *named(const char *name) {
    int at = 0;
    while (names[at][0] && strcmp(names[at], name) != 0) at++;
    strcpy(names[at], name);
    return &sessions[at];
}

static void print_reply(FILE *out, const tidemark_reply *reply) {
    if (reply->type == TIDEMARK_NIL) fputs("null", out);
    if (reply->type == TIDEMARK_INTEGER) fprintf(out, "%" PRId64, reply->integer);
    if (reply->type == TIDEMARK_DOUBLE) fprintf(out, "%.17g", reply->real);
    if (reply->type == TIDEMARK_ERROR) fprintf(out, "{\"failed\": \"%.*s\"}", (int)strcspn(reply->bytes, " "), reply->bytes);
    if (reply->type != TIDEMARK_BYTES && reply->type != TIDEMARK_ARRAY) return;
    fputc(reply->elements ? '[' : '"', out);
    for (size_t at = 0; at < reply->length; at++) {
        if (reply->elements && at > 0) fputc(',', out);
        if (reply->elements) print_reply(out, &reply->elements[at]);
        else fprintf(out, "%02x", (unsigned char)reply->bytes[at]);
    }
    fputc(reply->elements ? ']' : '"', out);
}

static void print_error(FILE *out, int status, tidemark_session session) {
    static const char *const kinds[ABANDONED + 1] = {
        "", "command", "refused", "unavailable", "rollback", "in doubt", "in doubt", "unresolved",
        "bad token", "ended", "nothing", "busy", [TIDEMARK_NEEDS_REPAIR] = "needs repair", [ABANDONED] = "abandoned"};
    const char *message = tidemark_message();
    fprintf(out, "{\"error\": \"%s\", \"status\": %d, \"is_final\": %s, \"code\": \"%.*s\"",
            kinds[status] ? kinds[status] : "other", status, status == TIDEMARK_IN_DOUBT_FINAL ? "true" : "false",
            (int)strcspn(message, " "), message);
    tidemark_rollback rollback;
    if (status == TIDEMARK_ROLLBACK && tidemark_get_rollback(session, &rollback) == TIDEMARK_OK) {
        fprintf(out, ", \"kept\": %" PRIu64 ", \"lost\": [", rollback.kept);
        for (size_t at = 0; at < rollback.lost->length; at++) {
            fprintf(out, "%s[%" PRIu64 ",", at ? "," : "", rollback.kept + 1 + at);
            print_reply(out, &rollback.lost->elements[at]);
            fputc(']', out);
        }
        fputc(']', out);
    }
    fputc('}', out);
}

static int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// With a time, the command is started on a queue, which is freed then. If that is negative, it is
// freed once the completion is ready.
static int execute(FILE *out, tidemark_session session, char **words, const char *after_us) {
    tidemark_bytes args[MAX_WORDS] = {0};
    size_t count = 0;
    for (; words[count]; count++) {
        args[count] = (tidemark_bytes){words[count], strlen(words[count]) / 2};
        for (size_t at = 0; at < args[count].length; at++)
            words[count][at] = strtol((char[]){words[count][2 * at + 1], words[count][2 * at + 2], 0}, NULL, 16);
    }
    tidemark_completion done;
    if (after_us) {
        tidemark_queue queue;
        tidemark_queue_new(&queue);
        int64_t deadline = now_us() + atoi(after_us);
        done.status = tidemark_start_execute(queue, session, args, count, 0);
        for (size_t at = 0; at < count; at++) memset(words[at], 0, args[at].length);
        size_t ready = 0;
        while (done.status == TIDEMARK_OK && !ready && (*after_us == '-' || now_us() < deadline))
            tidemark_poll(queue, *after_us == '-' ? 1000 : 0, &ready);
        bool is_taken = done.status != TIDEMARK_OK || (now_us() < deadline && !tidemark_next(queue, &done));
        tidemark_queue_free(queue);
        if (!is_taken) return ABANDONED;
    } else {
        done.status = tidemark_execute(session, args, count, &done.reply);
        for (size_t at = 0; at < count; at++) memset(words[at], 0, args[at].length);
    }
    if (done.status == TIDEMARK_OK) print_reply(out, done.reply);
    return done.status;
}

// As a frame loop would. Once the action has acknowledged a rollback, none may be listed.
static int end_action(FILE *out, tidemark_session session) {
    tidemark_queue queue;
    tidemark_completion done;
    tidemark_rollback rollback;
    tidemark_queue_new(&queue);
    tidemark_start_end_action(queue, session, 0);
    while (tidemark_next(queue, &done) != TIDEMARK_OK) tidemark_poll(queue, 1000, NULL);
    tidemark_queue_free(queue);
    if (done.status != TIDEMARK_OK && done.status != TIDEMARK_AGAIN) return done.status;
    fputs(done.status == TIDEMARK_OK ? "true" : "false", out);
    return tidemark_get_rollback(session, &rollback) == TIDEMARK_OK ? TIDEMARK_ROLLBACK : TIDEMARK_OK;
}

static void start_increment(tidemark_queue queue, tidemark_session session, int player) {
    char key[16];
    tidemark_start_execute(queue, session, (tidemark_bytes[]){{"INCR", 4}, {key, sprintf(key, "n:%d", player)}}, 2, player);
}

static int crowd(FILE *out, int size, int count) {
    int64_t (*replies)[count] = calloc(size, sizeof *replies);
    int *made = calloc(size, sizeof *made);
    tidemark_queue queue;
    tidemark_completion done;
    tidemark_queue_new(&queue);
    for (int player = 0; player < size; player++) {
        tidemark_session_new(client, &done.session);
        start_increment(queue, done.session, player);
    }
    for (int playing = size; playing > 0;) {
        tidemark_poll(queue, 1000, NULL);
        while (tidemark_next(queue, &done) == TIDEMARK_OK) {
            if (done.status != TIDEMARK_OK) return done.status;
            if (done.reply) replies[done.tag][made[done.tag]++] = done.reply->integer;
            if (done.reply && made[done.tag] % 100 == 0) tidemark_start_wait_committed(queue, done.session, done.tag);
            else if (made[done.tag] < count) start_increment(queue, done.session, done.tag);
            else playing--;
        }
    }
    for (int player = 0; player < size; player++)
        for (int at = 0; at < count; at++)
            fprintf(out, "%s%" PRId64, at ? "," : player ? "],[" : "[[", replies[player][at]);
    fputs("]]", out);
    return TIDEMARK_OK;
}

static const char *counts(tidemark_session session, const char *key, const char *step) {
    const tidemark_reply *reply;
    tidemark_bytes args[] = {{"INCRBY", 6}, {key, strlen(key)}, {step, strlen(step)}};
    for (int n = 1; n <= 200; n++)
        if (tidemark_execute(session, args, 3, &reply) || reply->integer != n * atoi(step)) return "false";
    return "true";
}

static int fork_and_count(FILE *out, tidemark_session session) {
    FILE *report = tmpfile();
    if (fork() == 0) {
        print_error(report, tidemark_execute(session, (tidemark_bytes[]){{"INCR", 4}, {"n", 1}}, 2, NULL), session);
        tidemark_connect(gateway, NULL, &client);
        tidemark_session_new(client, &session);
        fprintf(report, ",%s", counts(session, "child", "-1"));
        _exit(fflush(report));
    }
    const char *is_right = counts(session, "parent", "1");
    char childs[256] = "";
    wait(NULL);
    rewind(report);
    fprintf(out, "[%s,%s]", fgets(childs, sizeof childs, report), is_right);
    return TIDEMARK_OK;
}

// Prints the value, unless it is null.
static int obey(FILE *out, char **words) {
    const char *verb = words[0];
    if (!strcmp(verb, "connect")) {
        strcpy(gateway, words[3] + strlen("redis://"));
        return tidemark_connect(gateway, &(tidemark_options){.timeout_ms = atoi(words[1])}, &client);
    }
    if (!strcmp(verb, "crowd")) return crowd(out, atoi(words[1]), atoi(words[2]));
    tidemark_session *session = named(words[1]);
    if (!strcmp(verb, "open"))
        return words[2] ? tidemark_resume(client, words[2], session) : tidemark_session_new(client, session);
    if (!strcmp(verb, "execute") || !strcmp(verb, "step")) return execute(out, *session, words + 2, NULL);
    if (!strcmp(verb, "abandon")) return execute(out, *session, words + 3, words[2]);
    if (!strcmp(verb, "acknowledge")) return tidemark_acknowledge(*session);
    if (!strcmp(verb, "begin")) return tidemark_begin_action(*session);
    if (!strcmp(verb, "cancel")) return tidemark_abandon_action(*session);
    if (!strcmp(verb, "end")) return end_action(out, *session);
    if (!strcmp(verb, "fork")) return fork_and_count(out, *session);

    tidemark_status status;
    const tidemark_reply *reply;
    const char *token;
    uint64_t issued;
    bool is_true = true;
    if (!strcmp(verb, "resolve")) {
        if (!(status = tidemark_resolve(*session, &reply))) print_reply(out, reply);
    } else if (!strcmp(verb, "token")) {
        if (!(status = tidemark_token(*session, &token))) fprintf(out, "\"%s\"", token);
    } else if (!strcmp(verb, "issued")) {
        if (!(status = tidemark_issued(*session, &issued))) fprintf(out, "%" PRIu64, issued);
    } else if (!strcmp(verb, "once")) {
        tidemark_bytes debit[] = {text("DEBIT"), text(words[4]), text(words[6])}, credit[] = {text("INCRBY"), text(words[5]), text(words[6])};
        status = tidemark_chain_once(*session, text(words[2]), strtoull(words[3], NULL, 10), (tidemark_command[]){{debit, 3}, {credit, 3}}, 2, &reply);
        if (!status) print_reply(out, reply);
    } else if (!strcmp(verb, "transact")) {
        tidemark_bytes first[] = {text("INCR"), text(words[2])}, second[] = {text("INCR"), text(words[3])};
        status = tidemark_transaction(*session, (tidemark_command[]){{first, 2}, {second, 2}}, 2, &reply);
        if (!status) print_reply(out, &reply->elements[1]);
    } else if (!strcmp(verb, "act")) {
        tidemark_status ending;
        int64_t left = 0;
        tidemark_begin_action(*session);
        do {
            status = tidemark_execute(*session, (tidemark_bytes[]){text("DEBIT"), text(words[2]), text(words[4])}, 3, &reply);
            if (status) continue;
            left = reply->integer;
            status = tidemark_execute(*session, (tidemark_bytes[]){text("INCRBY"), text(words[3]), text(words[4])}, 3, NULL);
        } while ((ending = tidemark_end_action(*session)) == TIDEMARK_AGAIN);
        if (ending) status = ending;
        fprintf(out, "%" PRId64, left);
    } else if (!strcmp(verb, "wait")) {
        while ((status = tidemark_wait_committed(*session)) == TIDEMARK_UNAVAILABLE) continue;
        fputs("true", out);
    } else {
        char payer[64], payee[64];
        snprintf(payer, sizeof payer, "gold:{%s}", words[2]);
        snprintf(payee, sizeof payee, "gold:{%s}", words[3]);
        status = trade(*session, payer, payee, words[4], &is_true);
        fputs(is_true ? "true" : "false", out);
    }
    return status;
}

int main(void) {
    char *line = NULL, *value, *words[MAX_WORDS];
    for (size_t room, length; getline(&line, &room, stdin) > 0; free(value)) {
        for (int at = 0; (words[at] = strtok(at ? NULL : line, " \n")); at++) {}
        FILE *out = open_memstream(&value, &length);
        int status = obey(out, words);
        fclose(out);
        printf("= ");
        if (status == TIDEMARK_OK) printf("{\"ok\": %s}", length ? value : "null");
        else print_error(stdout, status, *named(words[1]));
        printf("\n");
        fflush(stdout);
    }
}
