"""The runner's end of a driver: a small program that makes calls on one library.

A request is a line of words. A command's arguments are each `x` and then their bytes in hex, and
the driver overwrites them once the call has returned. The answer is a line of `= ` and then JSON:
`{"ok": value}`, with strings in hex, or `{"error": kind}`. Other lines are the example's output.

    connect PATIENCE_MS TIMEOUT_MS URL…   replaces the client that sessions are opened on
    open S [TOKEN]                        starts or resumes a session, and calls it S
    execute S ARG…
    abandon S MICROSECONDS ARG…           cancels or interrupts the call then: `abandoned`. With the
                                          trait `queue`, -1 abandons it once it has finished
    resolve S                             `nothing` if no command is in doubt
    wait S | acknowledge S | token S | issued S
    trade S PAYER PAYEE AMOUNT            calls the language's example
    once S KEY SECONDS FROM TO AMOUNT     runs a DEBIT and an INCRBY as one CHAIN ONCE; gives both replies
    transact S KEY OTHER                  increments both in one transaction; gives the second reply
    act S FROM TO AMOUNT                  runs a DEBIT and an INCRBY as one action; gives the first reply
    begin S                               starts `run`, whose action waits to be told its commands
    step S ARG…                           has the action send one
    end S                                 has it return. True if `run` does, false if it is called again
    cancel S                              cancels, interrupts or aborts `run`, or drops its log
    crowd SESSIONS COUNT                  at once, session i runs `INCR n:i` COUNT times, and waits
                                          for commit after every 100; gives all of their replies
    fork S                                a child runs `INCR n` on S; then the child, on its own
                                          session, and the parent, on S, each count to 200 at once.
                                          Gives the first answer, and whether each counted right

The kinds of error are those of the table in `clients/README.md`, and `busy` for a second call.
An error among a transaction's replies is the value `{"failed": code}`. `command` has a `code`, `in doubt`
has `is_final`, and `rollback` has `kept` and `lost`, a list of `[number, arguments or null]`. In a
library that uses gateways, `in doubt` and `unresolved` have the name of the `command` in question.
"""

import json
import os
import queue
import signal
import subprocess
import threading
from typing import Any


class Failed(Exception):
    def __init__(self, answer: dict[str, Any]):
        super().__init__(answer)
        self.kind, self.answer = answer["error"], answer


def _from_hex(value: Any) -> Any:
    if isinstance(value, list):
        return [_from_hex(item) for item in value]
    return bytes.fromhex(value) if isinstance(value, str) else value


def _to_hex(command: tuple[Any, ...]) -> list[str]:
    return ["x" + (arg if isinstance(arg, bytes) else str(arg).encode()).hex() for arg in command]


class Driver:
    def __init__(self, command: list[str], preload: str):
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "LD_PRELOAD": preload},
            start_new_session=True,
        )
        self.output: list[str] = []
        self._answers: queue.Queue[str] = queue.Queue()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        for line in self._process.stdout:
            self._answers.put(line[2:]) if line.startswith("= ") else self.output.append(line)
        self._answers.put('{"error": "the driver has ended"}')

    def start(self, *words: Any) -> None:
        print(*words, file=self._process.stdin, flush=True)

    def finish(self) -> Any:
        answer = json.loads(self._answers.get(timeout=60))
        if "error" in answer:
            raise Failed({**answer, "lost": _from_hex(answer.get("lost"))})
        return answer["ok"]

    def __call__(self, *words: Any) -> Any:
        self.start(*words)
        return self.finish()

    def stop(self) -> None:
        if self._process.returncode is not None:
            return
        os.killpg(self._process.pid, signal.SIGKILL)  # With any child that it forked.
        self._reader.join()
        self._process.communicate()


class Session:
    def __init__(self, driver: Driver, name: str, *token: str):
        self._driver, self.name = driver, name
        driver("open", name, *token)

    def __call__(self, verb: str, *words: Any) -> Any:
        return self._driver(verb, self.name, *words)

    def start(self, *command: Any) -> None:
        self._driver.start("execute", self.name, *_to_hex(command))

    def execute(self, *command: Any) -> Any:
        return _from_hex(self("execute", *_to_hex(command)))

    def step(self, *command: Any) -> Any:
        return _from_hex(self("step", *_to_hex(command)))

    def abandon(self, after_us: int, *command: Any) -> Any:
        return _from_hex(self("abandon", after_us, *_to_hex(command)))

    def resolve(self) -> Any:
        return _from_hex(self("resolve"))
