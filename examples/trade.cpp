// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     c++ -Iclients/c -Iclients/cpp examples/trade.cpp -Ltarget/release -ltidemark -o trade
//     ./trade 127.0.0.1:6379
//
// A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
// process dies half-way.

#include <iostream>

#include "tidemark.hpp"

using std::string;
using tidemark::command;
using tidemark::Session;

// Returns true once the trade is committed, or false if the payer cannot afford it.
bool trade(Session &session, const string &payer, const string &payee, uint32_t amount) try {
    try {
        // The debit of 0 refuses the trade if the payee's key is not a purse.
        session.chain({command("DEBIT", "gold:{" + payer + "}", amount),
                       command("DEBIT", "gold:{" + payee + "}", 0),
                       command("INCRBY", "gold:{" + payee + "}", amount)});
    } catch (const tidemark::InDoubtError &doubt) {
        if (doubt.is_final()) throw;
        session.resolve(); // Even if the session has a timeout, this waits to learn the outcome.
    }
    return true;
} catch (const tidemark::CommandError &error) {
    if (error.code() != "INSUFFICIENT") throw;
    return false;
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
