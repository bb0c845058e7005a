/** A real cluster of two nodes. Keys tagged {b} are on node 0, and those tagged {a} on node 1. */

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";

const BINARY = process.env.TIDEMARK ?? "tidemark";

export interface Cluster {
  urls: string[];
  pid(role: string, node: number): number;
}

/** Twenty ports that no other test has. The claim is on one of them that no cluster uses. */
async function reservePorts() {
  for (;;) {
    // Below the range that the kernel hands out, and above the Rust tests'.
    const port = 31_600 + 20 * randomInt(55);
    const claim = createServer().listen(port + 9, "127.0.0.1");
    try {
      await once(claim, "listening");
      return { port, claim };
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EADDRINUSE") throw error;
    }
  }
}

/** It is stopped when the test ends. */
export async function startCluster(test: TestContext, options: string[]): Promise<Cluster> {
  const dir = mkdtempSync(join(tmpdir(), "tidemark-"));
  const { port, claim } = await reservePorts();
  const shape = ["--shards", "2", "--nodes", "2", "--workers", "2", "--port", `${port}`];
  const args = ["up", "--dir", dir, ...shape, ...options];
  const up = spawn(BINARY, args, { stdio: ["ignore", "pipe", "ignore"] });
  const ended = once(up, "exit");
  test.after(async () => {
    up.kill("SIGTERM");
    await ended;
    claim.close();
    rmSync(dir, { recursive: true });
  });
  const pid = (role: string, node: number) => {
    const status = execFileSync(BINARY, ["status", "--dir", dir, "--json"], { encoding: "utf8" });
    const processes: { role: string; node: number; pid: number }[] = JSON.parse(status).processes;
    return processes.find((p) => p.role === role && p.node === node)!.pid;
  };
  const urls = [10, 11].map((host) => `redis://127.0.0.${host}:${port}`);
  for await (const line of createInterface(up.stdout)) {
    if (line.startsWith("ready")) return { urls, pid };
  }
  throw new Error(`tidemark ${args.join(" ")} ended before it was ready`);
}
