// What only the C++ wrapper can get wrong: `misuse GATEWAY`.

#undef NDEBUG
#include <cassert>

#include "tidemark.hpp"

using namespace std::chrono_literals;
using namespace tidemark;

template <class Call> static tidemark_status status_of(Call call) {
    try {
        return call(), TIDEMARK_OK;
    } catch (const Error &error) {
        return error.status;
    }
}

int main(int, char **argv) {
    assert(status_of([] { Client("no port"); }) == TIDEMARK_CANNOT_CONNECT);
    Client client(argv[1]);
    Session moved = client.session(), session = std::move(moved);
    assert(status_of([&] { moved.execute("PING"); }) == TIDEMARK_BAD_HANDLE);
    assert(status_of([&] { session.execute("GET", (const char *)nullptr); }) == TIDEMARK_BAD_ARGUMENT);
    assert(status_of([&] { session.execute(Command()); }) == TIDEMARK_BAD_ARGUMENT);
    assert(command(0.1, -7, UINT64_MAX, std::string("a\0b", 3)) == (Command{"0.1", "-7", "18446744073709551615", {"a\0b", 3}}));

    Queue queue;
    std::string echoed;
    queue.execute(session, command("ECHO", "hello"), [&](const Completion &done) { echoed = done.get().bytes; });
    assert(status_of([&] { session.execute("PING"); }) == TIDEMARK_BUSY);
    session = client.session(); // The old one's call goes on.
    queue.execute(session, command("DEBIT", "cpp", 1), [](const Completion &done) {
        assert(done.status == TIDEMARK_COMMAND_ERROR && status_of([&] { done.get(); }) == done.status);
    });
    while (queue.pending() > 0) queue.poll(1s);
    assert(echoed == "hello" && session.issued() == 1);

    Session other = client.session();
    session.run([&](Session &action) {
        assert(session.execute("PING").bytes == "PONG");
        assert(status_of([&] { action.acknowledge(); }) == TIDEMARK_BUSY);
        assert(status_of([&] { action.run([](Session &) {}); }) == TIDEMARK_BUSY);
        queue.execute(other, command("PING"), [&](const Completion &) {
            assert(status_of([&] { session.execute("PING"); }) == TIDEMARK_BUSY);
        });
        while (queue.pending() > 0) queue.poll(1s);
        action.execute("PING");
    });
    assert(session.issued() == 3);

    auto leaves_a_call = [&](Session &action) { queue.execute(action, command("INCR", "left"), [](const Completion &) {}); };
    assert(status_of([&] { other.run(leaves_a_call); }) == TIDEMARK_IN_DOUBT_FINAL);
    while (queue.pending() > 0) queue.poll(1s);
}
