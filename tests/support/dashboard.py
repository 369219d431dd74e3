"""A running `tidepool dashboard`, and a headless Chromium to look at it."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
from urllib.parse import urlencode, urlsplit

from prometheus_client.parser import text_string_to_metric_families
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from support.build import TIDEPOOL
from support.processes import wait_until


class Dashboard:
    def __init__(self, url, pid):
        self.url, self.pid = url, pid
        self.address, self.key = urlsplit(url).netloc, url.partition("#key=")[2]

    def request(self, path, query=(), method="GET", **headers):
        """Returns the response, with its `body` read. It sends the key unless Authorization is given."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=30)) as connection:
            connection.request(method, f"{path}?{urlencode(query)}",
                               headers={"Authorization": f"Bearer {self.key}", **headers})
            response = connection.getresponse()
            response.body = response.read()
            return response

    def pool(self):
        """What the page is drawn from."""
        return json.loads(self.request("/api/pool").body)

    def metric(self, name, **labels):
        """The values of the samples that have this name and these labels."""
        families = text_string_to_metric_families(self.request("/metrics").body.decode())
        return [sample.value for family in families for sample in family.samples
                if sample.name == f"tidepool_{name}" and labels.items() <= sample.labels.items()]


@contextlib.contextmanager
def running_dashboard(pool_file, *options, cwd=None):
    command = [TIDEPOOL, "dashboard", pool_file, *map(str, options)]
    with subprocess.Popen(command, cwd=cwd, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Dashboard(process.stdout.readline().strip(), process.pid)
            process.terminate()
            assert process.wait(timeout=30) == 0
        finally:
            process.kill()


@contextlib.contextmanager
def running_browser(size="1440,900"):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    flags = ("headless disable-gpu disable-quic no-first-run disable-background-networking disable-sync "
             f"disable-component-update disable-dev-shm-usage window-size={size}").split()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        for flag in [*flags, f"user-data-dir={profile}"] + ["no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(f"--{flag}")
        with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
            yield browser


def text_of(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def await_text(browser, selector, text):
    wait_until(lambda: text in text_of(browser, selector), what=f"{text!r} in {selector}")
