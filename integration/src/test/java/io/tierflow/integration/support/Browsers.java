package io.tierflow.integration.support;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium that reaches only loopback. */
public final class Browsers {
  /** All drivers share one range, because a range each would push the clusters' ports too high. */
  private static final int BASE_PORT = TestCluster.findFreeBasePort();

  private static final int DRIVER_PORT_COUNT = 90;
  private static final AtomicInteger START_COUNT = new AtomicInteger();

  private Browsers() {}

  /** Aborts the test if the programs are missing. */
  public static ChromeDriver startBrowser() {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium or chromedriver is missing");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.get())
            .addArguments(
                "--headless",
                "--window-size=1360,1300",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // Selenium would choose any unused port, which can be that of a node during its restart.
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(driver.get())
            .usingPort(BASE_PORT + START_COUNT.getAndIncrement() % DRIVER_PORT_COUNT)
            .build();
    return new ChromeDriver(service, options);
  }

  private static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
