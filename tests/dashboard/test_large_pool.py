"""The page stays readable with 1,024 helpers and 160 runs. The browser multiplies a small pool."""

from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from dashboard.test_page import write
from support.dashboard import await_text, running_dashboard, text_of

# The pool has grown from 128 helpers. One of them has long been silent, and the newest 400 now drain.
MULTIPLY = """
    const fetchTruly = fetch;
    const times = (count, make) => Array.from({ length: count }, (_, i) => make(i));
    const mark = (helper, look) => {
      if (helper >= 128 && look < 100) return " ";
      if (helper === 515) return "s";
      return helper >= 624 && look > 295 ? "d" : (helper * 7 + look * look) % 10;
    };
    window.fetch = async (address, options) => {
      const response = await fetchTruly(address, options);
      if (!address.startsWith("api/pool")) return response;
      const pool = await response.json();
      const last = pool.samples.at(-1);
      return Response.json({
        ...pool,
        samples: times(300, (i) => ({ ...last, unix_ms: last.unix_ms + 2000 * (i - 299) })),
        helpers: times(1024, (i) => ({
          id: `n${1000 + i}`, address: `node${i}:1`, domain: "rack",
          marks: times(300, (j) => mark(i, j)).join(""),
        })),
        runs: times(160, (i) => ({ ...pool.runs[0], name: i ? `sim-${i}` : "jet" })),
        run_count: 160,
      });
    };"""


def test_one_silent_helper_shows_among_a_thousand(make_pool, browser):
    pool = make_pool(3)
    write(pool, "jet", [1])
    with running_dashboard(pool.file) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#runs", "jet")
        browser.execute_script(MULTIPLY)
        await_text(browser, "#run-count", "160")
        chips = [chip.text for chip in browser.find_elements(By.CSS_SELECTOR, "#unwell li")]
        assert chips == ["n1515 silent", "400 helpers draining"]
        timeline = browser.find_element(By.ID, "timeline")
        ActionChains(browser).move_to_element_with_offset(timeline, 0, -5).perform()
        assert "n1515: silent" in text_of(browser, "#tip")
