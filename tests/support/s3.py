"""A real S3 server (MinIO) on loopback, for tests.

pytest has it as the `s3_server` fixture. `python3 -m support.s3 COMMAND...` runs a command beside one, with
its address in $TIDEPOOL_TEST_S3_ENDPOINT.
"""

import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import urllib.parse
import urllib.request
from pathlib import Path
from xml.etree import ElementTree

from support.build import ROOT, run_program
from support.processes import free_port, wait_until

BUCKET = "tidepool"
MINIO = shutil.which("minio", path=ROOT / ".cache/s3-server/bin") or shutil.which("minio")
NOT_INSTALLED = "no S3 server: run tests/support/install-programs s3-server"
SKIPPED = 77  # The exit status that CTest is told to count as a skip.


class S3Server:
    """A context manager. Whoever uses the server needs `variables` in their environment."""

    def __init__(self, folder):
        self.dir = Path(folder)
        self.address = f"127.0.0.1:{free_port()}"
        self.endpoint = f"http://{self.address}"
        self.variables = {
            "AWS_ACCESS_KEY_ID": "tidepool",
            "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16),
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "us-east-1",
            "no_proxy": "127.0.0.1",
        }
        self.process = None

    def location(self, prefix="store"):
        return f"s3://{BUCKET}/{prefix}?endpoint={self.endpoint}"

    def upload(self, folder, prefix="store"):
        """Copies a folder's files into the bucket, and returns their location."""
        for file in filter(Path.is_file, folder.rglob("*")):
            key = urllib.parse.quote(f"{prefix}/{file.relative_to(folder)}")
            self._request("s3", f"{BUCKET}/{key}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                          "--upload-file", file)
        return self.location(prefix)

    def limited_to(self, statements):
        """Variables like `variables`, with which only what that policy allows can be done."""
        policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
        form = urllib.parse.urlencode({"Action": "AssumeRole", "Version": "2011-06-15", "Policy": policy})
        answer = ElementTree.fromstring(self._request("sts", "", "--data", form))
        tags = {"AWS_ACCESS_KEY_ID": "AccessKeyId", "AWS_SECRET_ACCESS_KEY": "SecretAccessKey",
                "AWS_SESSION_TOKEN": "SessionToken"}
        return self.variables | {name: answer.findtext(".//{*}" + tag) for name, tag in tags.items()}

    def _request(self, service, path, *options):
        user = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**self.variables)
        return run_program("curl", "-sS", "--fail-with-body", "--noproxy", "*", "--user", user,
                           "--aws-sigv4", f"aws:amz:us-east-1:{service}", *options,
                           f"{self.endpoint}/{path}").stdout

    def start(self):
        """Also restarts a killed server, at the same address and with the same files."""
        (self.dir / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
        environment = {
            "HOME": str(self.dir),
            "MINIO_ROOT_USER": self.variables["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": self.variables["AWS_SECRET_ACCESS_KEY"],
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        command = [MINIO, "server", "--quiet", "--address", self.address, "data"]
        with open(self.dir / "log", "ab") as log:
            self.process = subprocess.Popen(command, cwd=self.dir, env=environment, stdout=log, stderr=log)
        try:
            wait_until(self._is_serving, what="the S3 server")
        except BaseException:
            self.kill()
            raise
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def _is_serving(self):
        assert self.process.poll() is None, f"the S3 server exited:\n{(self.dir / 'log').read_text()}"
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            direct.open(f"{self.endpoint}/minio/health/cluster", timeout=5).close()
        except OSError:
            return False
        return True

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)


def main(command):
    if not MINIO:
        print(NOT_INSTALLED)
        return SKIPPED
    with S3Server(tempfile.mkdtemp(prefix="tidepool-s3-")) as server:
        environment = {**os.environ, **server.variables, "TIDEPOOL_TEST_S3_ENDPOINT": server.endpoint}
        return subprocess.run(command, env=environment).returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
