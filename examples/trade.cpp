// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     c++ -Iclients/c -Iclients/cpp examples/trade.cpp -Ltarget/release -ltidemark -o trade
//     ./trade 127.0.0.1:6379
//
// A session loses only its newest operations, so a credit can never outlive its debit. What is left
// to handle is a debit with no credit: a rollback took the credit, or the payee's shard would not run
// it. From the debit on, the gold is in the trade's hands. It does not return or give up until the
// gold is in one purse or the other.

#include <iostream>
#include <thread>

#include "tidemark.hpp"

using namespace std::chrono_literals;
using std::string;
using tidemark::Session;

// Even if the session has a timeout, this waits as long as it takes to learn whether the command ran.
static void run(Session &session, const char *name, const string &player, uint32_t amount) {
    try {
        session.execute(name, "gold:{" + player + "}", amount);
    } catch (const tidemark::InDoubtError &doubt) {
        if (doubt.is_final()) throw;
        session.resolve();
    }
}

static void wait_committed(Session &session) {
    for (;;) {
        try {
            return session.wait_committed();
        } catch (const tidemark::UnavailableError &) {
        }
    }
}

// Returns why not, if the player cannot take the gold.
static std::exception_ptr offer(Session &session, const string &player, uint32_t amount) {
    try {
        run(session, "INCRBY", player, amount);
        return nullptr;
    } catch (const tidemark::Error &error) {
        auto status = error.status;
        if (status != TIDEMARK_COMMAND_ERROR && status != TIDEMARK_REFUSED && status != TIDEMARK_UNAVAILABLE) throw;
        return std::current_exception();
    }
}

// Returns true once the trade is committed, or false if the payer cannot afford it.
//
// If the payee cannot take the gold, the payer gets it back, and the reason is thrown. A
// rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
// The gold can end in neither purse only if the session expires, by default a day into an outage.
bool trade(Session &session, const string &payer, const string &payee, uint32_t amount) {
    const uint64_t start = session.issued();
    uint64_t debit = 0; // The number of the debit, while it stands.
    for (;;) {
        try {
            try {
                if (debit == 0) {
                    run(session, "DEBIT", payer, amount);
                    debit = session.issued();
                }
            } catch (const tidemark::CommandError &error) {
                wait_committed(session); // The balance that it saw could still be undone.
                if (error.code() != "INSUFFICIENT") throw;
                return false;
            }
            // The gold is offered to each in turn until one takes it.
            std::exception_ptr refusal;
            while ((refusal = offer(session, payee, amount)) && offer(session, payer, amount))
                std::this_thread::sleep_for(100ms);
            wait_committed(session);
            if (refusal) std::rethrow_exception(refusal);
            return true;
        } catch (const tidemark::RollbackError &rollback) {
            if (rollback.kept < start) throw;
            std::cout << rollback.what() << std::endl;
            session.acknowledge();
            // If both halves are gone, start again.
            // Otherwise the payer has paid for good, and only the credit is owed.
            if (debit > rollback.kept) debit = 0;
        }
    }
}

int main(int argc, char **argv) try {
    Session session = tidemark::Client(argc > 1 ? argv[1] : "127.0.0.1:6379").session();
    session.execute("SET", "gold:{ann}", 100);
    session.execute("SET", "gold:{bob}", 0);
    session.wait_committed();
    for (uint32_t amount : {70, 70}) {
        bool is_paid = trade(session, "ann", "bob", amount);
        std::cout << "ann " << (is_paid ? "paid" : "cannot pay") << " bob " << amount << std::endl;
    }
    return 0;
} catch (const tidemark::Error &error) {
    std::cerr << error.what() << std::endl;
    return 1;
}
