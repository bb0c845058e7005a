"""Builds a program on the project's Go library, and talks to it a line at a time."""

import os
import subprocess
from pathlib import Path

from .case import PROJECT, TMP


def build(source: str, *flags: str) -> str:
    folder = Path(TMP, "go-program")
    folder.mkdir()
    (folder / "main.go").write_text(source)
    library = PROJECT / "clients/go"
    (folder / "go.mod").write_text(f"module program\ngo 1.22\nrequire tidemark v0.0.0\nreplace tidemark => {library}\n")
    variables = {"GOCACHE": f"{TMP}/go-cache", "CGO_ENABLED": "0", **os.environ, "GOFLAGS": "-mod=mod", "GOPROXY": "off"}
    subprocess.run(["go", "build", *flags, "-o", "program", "."], cwd=folder, env=variables, check=True)
    return str(folder / "program")


class Program:
    def __init__(self, *args: object) -> None:
        self.process = subprocess.Popen(list(map(str, args)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def tell(self, line: str = "") -> None:
        assert self.process.stdin
        self.process.stdin.write(line + "\n")

    def hear(self) -> str:
        assert self.process.stdout
        return self.process.stdout.readline().strip()

    def __call__(self, line: str = "") -> str:
        self.tell(line)
        return self.hear()
