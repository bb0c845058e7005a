"""The native libraries go on resending a `chain_once` that its caller has given up, until after its key has expired. It runs twice.

Promise: an order "happens once, whichever sessions send it" (clients/README.md), if callers "stop resending well within" its seconds
(contract, A trade happens once). Here the caller stops after half a second, and frees its session. It is the library that resends.

Trigger: a game server loses its link to the cluster for 14 s. Its order, which is kept for 10 s, times out. The player sends it again
through another server, where it is confirmed. Once the link is back, the first server's library connects anew and sends the order.

Control: the link is back after 2 s, while the key lives.
"""

import time

from rig import golang
from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, PORT, address, answered, call
from rig.cluster import start_fleet
from rig.network import heal, nft
from rig.programs import cpp

SOURCE = r"""
#include <iostream>
#include <string>
#include "tidemark.h"

int main(int, char **args) {
    tidemark_options options{};
    options.timeout_ms = 500;
    tidemark_client client;
    if (tidemark_connect(args[1], &options, &client)) return 1;
    std::cout << "connected" << std::endl;
    for (std::string order; std::getline(std::cin, order);) {
        tidemark_session session;
        tidemark_session_new(client, &session);
        tidemark_bytes debit[] = {{"DEBIT", 5}, {"gold:ann", 8}, {"30", 2}}, credit[] = {{"INCRBY", 6}, {"gold:bob", 8}, {"30", 2}};
        tidemark_command steps[] = {{debit, 3}, {credit, 3}};
        tidemark_status status = tidemark_chain_once(session, {order.data(), order.size()}, 10, steps, 2, nullptr);
        std::cout << (status ? tidemark_message() : "done") << std::endl;
        tidemark_session_free(session);
    }
}
"""

program = cpp(SOURCE)
fleet = start_fleet(3, 6, copies=2)
need(call(0, "SET", "gold:ann", 100) == "OK", "no gold")
game = golang.Program(program, f"{address(0)}:{PORT}")
need(game.hear() == "connected", "the game server did not connect")

# The other server is this script, at the durable port.
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr 127.0.0.1 tcp dport != {DURABLE} drop; }}; }}")
say("the first server:", said := game("order:77"))
need(said != "done", "the first server was not cut off")
repeat = call(1, "CHAIN", "ONCE", "order:77", 10, 3, "DEBIT", "gold:ann", 30, 3, "INCRBY", "gold:bob", 30)
need(repeat == [70, 30], f"the repeat got {repeat}")
time.sleep(2 if CONTROL else 14)
heal()
time.sleep(8)
gold = answered([call(1, "GET", "gold:ann"), call(1, "GET", "gold:bob")])
finish(gold != [b"70", b"30"], f"after one order of 30, Ann and Bob have {gold}")
