"""A site's own etcd: one real member on loopback."""

import base64
import contextlib
import http.client
import json
import ssl
import subprocess
from urllib.parse import urlsplit

from support.processes import free_port, wait_until


def call_etcd(url, path, body, token="", context=None):
    """The gateway's answer to a request, which must succeed."""
    address = urlsplit(url).netloc
    connection = (http.client.HTTPSConnection(address, timeout=30, context=context) if context
                  else http.client.HTTPConnection(address, timeout=30))
    with contextlib.closing(connection):
        connection.request("POST", f"/v3/{path}", json.dumps(body), {"Authorization": token} if token else {})
        response = connection.getresponse()
        text = response.read()
    assert response.status == 200, text
    return json.loads(text)


def tls_context(folder):
    """For the certificates that `up` makes."""
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.load_cert_chain(folder / "client.pem", folder / "client.key")
    return context


def set_space_alarm(call, on):
    """Raises or clears the alarm of an etcd whose quota is used up. `call` takes a path and a body."""
    member = call("maintenance/status", {})["header"]["member_id"]
    action = "ACTIVATE" if on else "DEACTIVATE"
    call("maintenance/alarm", {"action": action, "memberID": member, "alarm": "NOSPACE"})


class Etcd:
    def __init__(self, folder, flags=(), tls=None):
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{free_port()}"
        self.context = tls and tls_context(tls)
        self.secured = False
        self.log = folder / "etcd.log"
        self.command = ["etcd", f"--data-dir={folder / 'etcd'}", f"--listen-client-urls={self.url}",
                        f"--advertise-client-urls={self.url}", "--bcrypt-cost=4",
                        f"--listen-peer-urls=http://127.0.0.1:{free_port()}", *flags]
        if tls:
            self.command += ["--client-cert-auth", f"--trusted-ca-file={tls / 'ca.pem'}",
                             f"--cert-file={tls / 'server.pem'}", f"--key-file={tls / 'server.key'}"]
        self.start()

    def start(self):
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        wait_until(lambda: "ready to serve client requests" in self.log.read_text(), what="etcd to start")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def call(self, path, body):
        """As root, once authentication is on."""
        root = {"name": "root", "password": "root"}
        token = self.secured and call_etcd(self.url, "auth/authenticate", root, "", self.context)["token"]
        return call_etcd(self.url, path, body, token, self.context)

    def require_login(self, user, password, prefix):
        """Switches authentication on. The user may read and write under the prefix, which ends in a slash."""
        for name, secret in ("root", "root"), (user, password):
            self.call("auth/user/add", {"name": name, "password": secret})
            self.call("auth/role/add", {"name": name})
            self.call("auth/user/grant", {"user": name, "role": name})
        first, end = (base64.b64encode(key.encode()).decode() for key in (prefix, prefix[:-1] + "0"))
        permission = {"permType": "READWRITE", "key": first, "range_end": end}
        self.call("auth/role/grant", {"name": user, "perm": permission})
        self.call("auth/enable", {})
        self.secured = True
