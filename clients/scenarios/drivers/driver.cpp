// The driver of the C++ library.

#define main example_main
#include "../../../examples/trade.cpp"
#undef main

#include <iterator>
#include <map>
#include <sstream>
#include <sys/wait.h>
#include <unistd.h>

using namespace std::string_literals;
using namespace tidemark;
using std::to_string;
using Words = std::vector<string>;

static string gateway;
static std::optional<Client> client;
static std::map<string, Session> sessions;

template <class List, class Show> static string list(const List &items, Show show) {
    string text;
    for (const auto &item : items) text += (text.empty() ? "" : ",") + show(item);
    return "[" + text + "]";
}

static string hex(const string &bytes) {
    string text;
    for (unsigned char byte : bytes) text += {"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]};
    return '"' + text + '"';
}

static string json(const Reply &reply) {
    switch (reply.type) {
    case TIDEMARK_INTEGER: return to_string(reply.integer);
    case TIDEMARK_DOUBLE: return command(reply.real)[0];
    case TIDEMARK_BYTES: return hex(reply.bytes);
    case TIDEMARK_ERROR: return R"({"failed": ")" + reply.bytes.substr(0, reply.bytes.find(' ')) + "\"}";
    case TIDEMARK_ARRAY: return list(reply.elements, json);
    default: return "null";
    }
}

static Command from_hex(const Words &words, size_t first) {
    Command args;
    for (; first < words.size(); first++) {
        args.emplace_back();
        for (size_t at = 1; at < words[first].size(); at += 2) args.back() += stoi(words[first].substr(at, 2), nullptr, 16);
    }
    return args;
}

static string attempt(const std::function<string()> &call) {
    auto error = [](const string &kind, const string &rest = "") { return R"({"error": ")" + kind + '"' + rest + "}"; };
    try {
        return R"({"ok": )" + call() + "}";
    } catch (const CommandError &it) {
        return error("command", R"(, "code": ")" + it.code() + '"');
    } catch (const InDoubtError &it) {
        return error("in doubt", R"(, "is_final": )" + string(it.is_final() ? "true" : "false"));
    } catch (const RollbackError &it) {
        auto show = [](const Operation &lost) {
            return "[" + to_string(lost.number) + "," + (lost.command.empty() ? "null" : list(lost.command, hex)) + "]";
        };
        return error("rollback", R"(, "kept": )" + to_string(it.kept) + R"(, "lost": )" + list(it.lost, show));
    }
    catch (const RefusedError &) { return error("refused"); }
    catch (const UnavailableError &) { return error("unavailable"); }
    catch (const UnresolvedError &) { return error("unresolved"); }
    catch (const BadTokenError &) { return error("bad token"); }
    catch (const SessionEndedError &) { return error("ended"); }
    catch (const NeedsRepairError &) { return error("needs repair"); }
    catch (const Error &it) { return error(it.status == TIDEMARK_BUSY ? "busy" : "other"); }
    catch (const std::bad_optional_access &) { return error("nothing"); }
    catch (const char *kind) { return error(kind); }
}

static string abandon(Session &session, const Words &words) {
    auto deadline = std::chrono::steady_clock::now() + std::chrono::microseconds(stoi(words[2]));
    std::optional<Completion> done;
    Queue queue;
    queue.execute(session, from_hex(words, 3), [&](const Completion &it) { done = it; });
    while (!done && std::chrono::steady_clock::now() < deadline) queue.poll();
    return done ? json(done->get()) : throw "abandoned";
}

// A `run` whose action only waits, so that the runner can send its commands.
static struct {
    std::atomic<Session *> action;
    std::future<void> run;

    string begin(Session &session) {
        run = std::async(std::launch::async, [&] {
            session.run([&](Session &held) {
                for (action = &held; action;) usleep(1000);
            });
        });
        return has_ended();
    }

    string has_ended() {
        while (!action)
            if (run.wait_for(std::chrono::milliseconds(1)) == std::future_status::ready) return run.get(), "true";
        return "false";
    }
} steered;

struct Player {
    Session session;
    string key;
    Words replies;

    void play(Queue &queue, size_t count) {
        if (replies.size() == count) return;
        queue.execute(session, command("INCR", key), [this, &queue, count](const Completion &done) {
            replies.push_back(json(done.get()));
            if (replies.size() % 100 != 0) return play(queue, count);
            queue.wait_committed(session, [this, &queue, count](const Completion &wait) { wait.get(), play(queue, count); });
        });
    }
};

static string crowd(size_t size, size_t count) {
    std::vector<Player> players;
    while (players.size() < size) players.push_back({client->session(), "n:" + to_string(players.size()), {}});
    Queue queue;
    for (Player &player : players) player.play(queue, count);
    while (queue.pending() > 0) queue.poll(std::chrono::seconds(1));
    return list(players, [](const Player &it) { return list(it.replies, [](const string &reply) { return reply; }); });
}

static string counts(Session &session, const char *key, int step) {
    for (int n = 1; n <= 200; n++)
        if (session.execute("INCRBY", key, step).integer != n * step) return "false";
    return "true";
}

static string fork_and_count(Session &session) {
    FILE *report = tmpfile();
    if (fork() == 0) {
        string inherited = attempt([&] { return json(session.execute("INCR", "n")); });
        session = Client(gateway).session();
        fputs((inherited + "," + counts(session, "child", -1)).c_str(), report);
        _exit(fflush(report));
    }
    string is_right = counts(session, "parent", 1);
    char childs[256] = "";
    wait(nullptr);
    rewind(report);
    return "[" + string(fgets(childs, sizeof childs, report)) + "," + is_right + "]";
}

static string obey(const Words &words) {
    const string &verb = words[0];
    if (verb == "connect") {
        tidemark_options options{};
        options.timeout_ms = stoi(words[1]);
        return client.emplace(gateway = words[3].substr(size("redis://"s)), options), "null";
    }
    if (verb == "crowd") return crowd(stoi(words[1]), stoi(words[2]));
    if (verb == "open")
        return sessions.insert_or_assign(words[1], words.size() > 2 ? client->resume(words[2]) : client->session()), "null";
    Session &session = sessions.at(words[1]);
    if (verb == "execute") return json(session.execute(from_hex(words, 2)));
    if (verb == "abandon") return abandon(session, words);
    if (verb == "resolve") return json(session.resolve().value());
    while (verb == "wait") {
        try { return session.wait_committed(), "true"; }
        catch (const tidemark::UnavailableError &) {}
    }
    if (verb == "once") {
        auto replies = session.chain_once(words[2], std::chrono::seconds(stoi(words[3])), {{"DEBIT", words[4], words[6]}, {"INCRBY", words[5], words[6]}});
        return '[' + json(replies.at(0)) + ',' + json(replies.at(1)) + ']';
    }
    if (verb == "transact") return json(session.transaction({{"INCR", words[2]}, {"INCR", words[3]}}).at(1));
    if (verb == "act") return to_string(session.run([&](Session &action) {
        int64_t left = action.execute("DEBIT", words[2], words[4]).integer;
        return action.execute("INCRBY", words[3], words[4]), left;
    }));
    if (verb == "begin") return steered.begin(session);
    if (verb == "step") return json(steered.action.load()->execute(from_hex(words, 2)));
    if (verb == "end") return steered.action = nullptr, steered.has_ended();
    if (verb == "acknowledge") return session.acknowledge(), "null";
    if (verb == "token") return '"' + session.token() + '"';
    if (verb == "issued") return to_string(session.issued());
    if (verb == "trade") return trade(session, words[2], words[3], stoi(words[4])) ? "true" : "false";
    return fork_and_count(session);
}

int main() {
    for (string line; getline(std::cin, line);) {
        std::istringstream in(line);
        Words words{std::istream_iterator<string>(in), {}};
        string answer = attempt([&] { return obey(words); });
        std::cout << "= " << answer << std::endl;
    }
}
