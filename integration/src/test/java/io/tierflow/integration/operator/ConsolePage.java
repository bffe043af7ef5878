package io.tierflow.integration.operator;

import io.tierflow.integration.support.Browsers;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;

/** The console in headless Chromium. Screenshots go to target/screenshots. */
final class ConsolePage implements AutoCloseable {
  final ChromeDriver browser = Browsers.startBrowser();

  void openConsole(TestCluster cluster, int nodeId) throws Exception {
    browser.get("http://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1));
    waitForText("#health", "Healthy");
  }

  /** Loads the page anew, as the receiver of a link does. */
  void openLink(String route) {
    browser.executeScript("history.pushState(null, '', '#/' + arguments[0])", route);
    browser.navigate().refresh();
  }

  /** Returns once the view of the search has replaced the previous one. */
  void searchFor(String text) throws Exception {
    browser.executeScript(
        "document.getElementById('search-text').value = ''; window.previousPanel = document.querySelector('#view section')");
    submitText("#search-text", text);
    TestCluster.waitUntil(
        "the search has begun",
        () ->
            Boolean.TRUE.equals(
                browser.executeScript("return !window.previousPanel?.isConnected")));
  }

  /** Reads in one step, because the page replaces elements at any time. */
  String getText(String selector) {
    return (String)
        browser.executeScript(
            "const found = document.querySelector(arguments[0]); return found?.innerText ?? found?.textContent ?? ''",
            selector);
  }

  /** Returns the attribute {@code name} of all matches, or their text if they lack it. */
  List<String> listValues(String selector, String name) {
    Object values =
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(found => found.getAttribute(arguments[1]) ?? found.textContent)",
            selector,
            name);
    return ((List<?>) values).stream().map(String::valueOf).toList();
  }

  List<String> listTexts(String selector) {
    return listValues(selector, "data-none");
  }

  void waitForText(String selector, String expected) throws Exception {
    TestCluster.waitUntil(
        selector + " contains " + expected, () -> getText(selector).contains(expected));
  }

  /** The index follows the engine, so a view may have been loaded too early. */
  void refreshUntilText(String selector, String expected) throws Exception {
    refreshUntil(selector + " contains " + expected, () -> getText(selector).contains(expected));
  }

  void refreshUntil(String description, Callable<Boolean> condition) throws Exception {
    TestCluster.waitUntil(
        description,
        () -> {
          if (!listTexts("#view [aria-busy=true]").isEmpty()) {
            return false;
          }
          boolean isMet = condition.call();
          if (!isMet) {
            browser.executeScript("dispatchEvent(new HashChangeEvent('hashchange'))");
          }
          return isMet;
        });
  }

  /** Clicks the first enabled link or button within {@code selector} that starts with the text. */
  void clickText(String selector, String text) throws Exception {
    TestCluster.waitUntil(
        selector + " offers " + text,
        () ->
            Boolean.TRUE.equals(
                browser.executeScript(
                    """
                    const found = [...document.querySelectorAll(`:is(${arguments[0]}):not([aria-busy=true]) :is(a, button:enabled)`)]
                      .find(element => element.textContent.startsWith(arguments[1]));
                    found?.click();
                    return !!found;
                    """,
                    selector,
                    text)));
  }

  void chooseOption(String selector, String value) throws Exception {
    By option = By.cssSelector("%s:enabled option[value='%s']".formatted(selector, value));
    TestCluster.waitUntil(
        selector + " offers " + value, () -> !browser.findElements(option).isEmpty());
    browser.findElement(option).click();
  }

  void submitText(String selector, String text) {
    browser.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
  }

  <T> T callInDiagram(Callable<T> call) throws Exception {
    browser.switchTo().frame("diagram");
    try {
      return call.call();
    } finally {
      browser.switchTo().defaultContent();
    }
  }

  /** Runs {@code script} on the {@code json} of each later response for {@code path}. */
  void editResponses(String path, String script) {
    browser.executeScript(
        """
        const editedPath = arguments[0];
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (path !== editedPath || !response.ok) return response;
          const json = await response.json();
          %s;
          return Response.json(json);
        };
        """
            .formatted(script),
        path);
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target/screenshots")).resolve(name + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    browser.quit();
  }
}
