"""Makes the fault runner's calls with redis-py, at its default options. See library.rs."""

import json
import logging
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import redis

clients, connecting, output = {}, threading.Lock(), threading.Lock()
# On a connection, or on finding a slot's worker.
GAVE_UP = (redis.ConnectionError, redis.TimeoutError, redis.exceptions.RedisClusterException, redis.exceptions.AskError)


def say(value):
    with output:
        print(json.dumps(value), flush=True)


def describe(reply):
    if isinstance(reply, GAVE_UP) or type(reply) is redis.exceptions.ClusterError:
        return {"broken": True}
    if isinstance(reply, redis.ResponseError):
        # redis-py takes the first word off the errors that it has a class for.
        text, code = str(reply), getattr(reply, "status_code", None) or ""
        return {"error": text if text.startswith(code) else f"{code} {text}"}
    if isinstance(reply, dict):
        return [describe(item) for pair in reply.items() for item in pair]
    if isinstance(reply, list):
        return [describe(item) for item in reply]
    return "OK" if reply is True else reply.decode() if isinstance(reply, bytes) else reply


def run(client, commands):
    def issue(to, words):
        return to.execute_command(*words, get="GET" in words[1:])

    if len(commands) == 1:
        try:
            return [issue(client, commands[0])]
        except (redis.ResponseError, redis.exceptions.ClusterError) as error:
            return [error]
    pipeline = client.pipeline(transaction=False)
    for words in commands:
        issue(pipeline, words)
    return pipeline.execute(raise_on_error=False)


def client_for(port, is_cluster):
    with connecting:
        if port not in clients:
            kind = redis.RedisCluster if is_cluster else redis.Redis
            clients[port] = kind("127.0.0.1", port, password=os.environ.get("PASSWORD"))
        return clients[port]


def call(number, port, is_cluster, commands):
    try:
        replies = describe(run(client_for(port, is_cluster), commands))
    except (*GAVE_UP, redis.InvalidResponse):
        replies = [{"broken": True}] * len(commands)
    except Exception as error:
        replies = [{"error": f"redis-py raised {error!r}"}] * len(commands)
    say([number, replies])


logging.disable()
say(redis.__version__)
threads = ThreadPoolExecutor(max_workers=64)
for line in sys.stdin:
    threads.submit(call, *json.loads(line))
os._exit(0)
