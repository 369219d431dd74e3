"""A reader who works through a page, block by block, in a folder of their own."""

import json
import os
import re
import shlex
import subprocess
import sys
import tomllib
from xml.etree import ElementTree

import yaml

from support.build import BUILD, ROOT, run_program
from support.dashboard import running_dashboard
from support.local_pool import LocalPool
from support.processes import kill_and_wait, pids_working_in, wait_until

PARSERS = {"json": json.loads, "toml": tomllib.loads, "yaml": yaml.safe_load, "xml": ElementTree.XML,
           "text": str}
COMPILERS = {"c": ["cc", "-x", "c", f"-I{ROOT}/include"],
             "cpp": ["c++", "-std=c++20", "-x", "c++", f"-I{ROOT}/include"],
             "fortran": ["gfortran", "-x", "f95", "-ffree-form", f"-I{BUILD}/fortran"]}
LIBRARIES = [f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-ltidepool_fortran", "-ltidepool"]
PLACEHOLDERS = {"DIR": "pool", "STORE": "pool/store", "NAME": "jet", "RUN": "0", "FOLDER": "folder"}
OPTIONAL = re.compile(r" \[([^]]*)\]")
LEAVES_THE_FOLDER = re.compile(r"https?://(?!127\.0\.0\.1)|(?<![\w.~/-])/(?!usr/bin/|dev/null)\w"
                               r"|\b(sudo|apt|pip)\b|\./run\b|\.ci/")


class Session:
    def __init__(self, folder):
        self.dir = folder.resolve()
        self.pool = LocalPool(self.dir / "pool")
        self.variables = {"HOME": str(self.dir), "PATH": f"{BUILD}/bin:/usr/bin:/bin",
                          "TIDEPOOL_RUN": PLACEHOLDERS["RUN"]}
        self.stand_ins = {}
        self._unused = set()
        self._services = {}
        self._started = []
        (self.dir / "build").symlink_to(BUILD)
        for name in "bench", "examples", "include", "tests":
            (self.dir / name).symlink_to(ROOT / name)

    def stand_in(self, written, actual):
        """Has `actual` run wherever the page has `written`."""
        self.stand_ins[written] = actual
        self._unused.add(written)

    def service(self, command, works):
        """A block that starts with `command` never returns. It is left running, once `works()` is true."""
        self._services[command] = works

    def follow(self, page):
        for block in page.blocks:
            if not block.reason_not_run:
                print(f"--- {block.place}")
                self.run(block.language, self._adapted(block.text))
        assert not self._unused, f"{page.name} no longer has these: update tests/docs/scenes.py"

    def run(self, language, text):
        if language in PARSERS:
            return PARSERS[language](text)
        assert language in ("sh", "console", "python", *COMPILERS), (
            "Name the block's language: `text` if it is output or a diagram")
        assert not LEAVES_THE_FOLDER.search(re.sub(r"(#|//) .*", "", text)), (
            "Give the block stand-ins in tests/docs/scenes.py, or put <!-- not run: REASON --> above it")
        if "tidepool up pool" not in text:
            self.pool.run("up", env=self._environment())
        if language == "python":
            self._execute(sys.executable, "-c", f"import tidepool\n{text}")
        elif language == "console":
            self._shell("\n".join(re.findall(r"^\$ (.*)", text, re.MULTILINE)))
        elif language == "sh":
            self._shell(text)
        else:
            self._compile_and_run(language, text)

    def close(self):
        kill_and_wait(pids_working_in(self.dir))
        for process in self._started:
            process.wait()

    def _adapted(self, text):
        for written, actual in self.stand_ins.items():
            if written in text:
                self._unused.discard(written)
                text = text.replace(written, actual)
        return re.sub(r"\b[A-Z]+\b", lambda word: PLACEHOLDERS.get(word[0], word[0]), text)

    def _shell(self, text):
        """A synopsis runs without its [optional parts], and then with all of them."""
        if text.startswith("tidepool dashboard "):
            with running_dashboard(*shlex.split(text, comments=True)[2:], cwd=self.dir) as dashboard:
                assert dashboard.metric("helpers")
            return
        for command, works in self._services.items():
            if text.startswith(command):
                return self._start(text, works)
        for script in dict.fromkeys([OPTIONAL.sub("", text), OPTIONAL.sub(r" \1", text)]):
            self._execute("bash", "-euo", "pipefail", "-c", script)

    def _start(self, text, works):
        process = subprocess.Popen(shlex.split(text, comments=True), cwd=self.dir, env=self._environment())
        self._started.append(process)
        wait_until(lambda: process.poll() is not None or works(), what=text)
        assert process.poll() is None, f"{text} exited {process.returncode}"

    def _compile_and_run(self, language, text):
        if language != "fortran" and "main(" not in text:
            includes, _, statements = text.partition("\n\n")
            text = f"{includes}\nint main() {{\n{statements}}}\n"
        (self.dir / "source").write_text(text)
        self._execute(*COMPILERS[language], "source", "-o", "program", *LIBRARIES)
        self._execute("./program")

    def _environment(self):
        """Without a batch system's variables, which would name the runs."""
        inherited = {name: value for name, value in os.environ.items() if name.startswith(("AWS_", "PYTHON"))}
        return inherited | self.variables

    def _execute(self, *command):
        print(run_program(*command, cwd=self.dir, env=self._environment()).stdout)
