"""Drives the web console in Debian's headless Chromium."""

import contextlib
from collections.abc import Iterator

from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.select import Select

from harness.cluster import REPOSITORY_DIRECTORY, wait_until
from harness.gateway import GatewayClient

SCREENSHOT_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "screenshots"
CHROMIUM_ARGUMENTS = (
    "--headless",
    "--no-sandbox",  # Chromium's sandbox refuses to run as root, as in a container.
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    "--window-size=1400,1000",
)


class Browser:
    """Each `selector` is a CSS selector. Methods wait until it matches."""

    def __init__(self, driver: webdriver.Chrome) -> None:
        self.driver = driver

    def find_elements(self, selector: str) -> list[WebElement]:
        return wait_until(
            lambda: self.driver.find_elements(By.CSS_SELECTOR, selector), f"{selector} exists", 60
        )

    def find_element(self, selector: str) -> WebElement:
        """Returns the last match."""
        return self.find_elements(selector)[-1]

    def get_texts(self, selector: str) -> list[str]:
        """Reads all matches in one step, without waiting, so a refresh cannot intervene."""
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return list(self.driver.execute_script(script, selector))

    def wait_for_text(self, text: str, selector: str = "main") -> None:
        wait_until(
            lambda: text in "".join(self.get_texts(selector)), f"{selector} has {text!r}", 60
        )

    def fill_field(self, selector: str, value: object) -> None:
        element = self.find_element(selector)
        if element.tag_name == "select":
            Select(element).select_by_value(str(value))
        else:
            element.send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, str(value))

    def open_page(self, gateway: GatewayClient, page: str) -> None:
        """Opens `page`, such as "jobs", and signs in through the form."""
        self.driver.get(f"{gateway.url}/")
        self.driver.execute_script(
            "sessionStorage.clear(); location.hash = arguments[0]", f"/{page}"
        )
        self.driver.refresh()
        self.fill_field("[name=token]", gateway.token + Keys.ENTER)

    def save_screenshot(self, name: str) -> None:
        size = self.driver.get_window_size()
        height = self.driver.execute_script(
            "return document.documentElement.scrollHeight + outerHeight - innerHeight"
        )
        self.driver.set_window_size(size["width"], height)
        SCREENSHOT_DIRECTORY.mkdir(parents=True, exist_ok=True)
        self.driver.save_screenshot(str(SCREENSHOT_DIRECTORY / f"{name}.png"))
        self.driver.set_window_size(size["width"], size["height"])

    def read_errors(self) -> list[str]:
        """Returns the script errors and policy violations since the last call."""
        return [
            entry["message"]
            for entry in self.driver.get_log("browser")
            if entry["level"] == "SEVERE" and entry["source"] != "network"
        ]


@contextlib.contextmanager
def start_browser() -> Iterator[Browser]:
    options = webdriver.ChromeOptions()
    options.binary_location = "/usr/bin/chromium"
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    service = webdriver.ChromeService("/usr/bin/chromedriver")
    with webdriver.Chrome(options=options, service=service) as driver:
        yield Browser(driver)
