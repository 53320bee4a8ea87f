package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.highwater.system.support.Installed;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The system's Chromium, used as a person would. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
  /** Only to end a test that is stuck; nothing here asserts a speed. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Installed.program("chromium").toFile())
            .addArguments("--headless=new", "--window-size=1440,1000", "--disable-dev-shm-usage");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "SEVERE"));
    // With both programs named, Selenium downloads nothing.
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Installed.program("chromedriver").toFile())
                .build(),
            options);
  }

  /** Loads the page anew. */
  void open(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  /** Takes these steps in a new tab, closes it, and comes back. */
  void inAnotherTab(Runnable steps) {
    String first = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB);
    steps.run();
    driver.close();
    driver.switchTo().window(first);
  }

  /** Clicks a button that saves a file into this empty directory, and returns its lines. */
  List<String> download(String label, Path directory) throws IOException {
    driver.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", directory.toString()));
    clickButton(label);
    Supplier<String[]> saved =
        () -> directory.toFile().list((in, name) -> name.matches("[^.].*\\.(csv|html)"));
    await(
        "a file",
        () -> saved.get().length == 1 && directory.resolve(saved.get()[0]).toFile().length() > 0);
    return Files.readAllLines(directory.resolve(saved.get()[0]));
  }

  void go(String path) {
    run("location.hash = arguments[0]", "#/" + path);
  }

  String url() {
    return driver.getCurrentUrl();
  }

  Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Read in one step, since the page redraws all the time. */
  List<String> texts(String selector) {
    Object texts =
        run("return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)", selector);
    return ((List<?>) texts).stream().map(String::valueOf).toList();
  }

  /** That of the answer on a query's page, or 0. */
  long shownEpoch() {
    return (Long)
        run("return Number(document.querySelector('h2[data-epoch]')?.dataset.epoch ?? 0)");
  }

  boolean has(String selector) {
    return !texts(selector).isEmpty();
  }

  void awaitText(String selector, String part) {
    await(
        selector + " with " + part,
        () -> texts(selector).stream().anyMatch(text -> text.contains(part)));
  }

  void click(String selector) {
    act(selector, () -> driver.findElement(By.cssSelector(selector)).click());
  }

  /** Of a dialog, if one is open. */
  void clickButton(String label) {
    String within = has("dialog[open]") ? "//dialog" : "";
    By button = By.xpath(within + "//button[not(@disabled) and contains(., '" + label + "')]");
    act(label, () -> driver.findElement(button).click());
  }

  /** Replaces what the field holds. */
  void type(String selector, String text) {
    act(
        selector,
        () ->
            driver
                .findElement(By.cssSelector(selector))
                .sendKeys(Keys.chord(Keys.CONTROL, "a"), text));
  }

  void chooseFile(Path file) {
    act(
        "a field for a file",
        () -> driver.findElement(By.cssSelector("[type=file]")).sendKeys(file.toString()));
  }

  /** Takes these steps with the page laid out as for a printer. */
  void asPrinted(Runnable steps) {
    driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", "print"));
    steps.run();
    driver.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", ""));
  }

  /** Wherever the focus is. */
  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  void pressWithControl(Keys key) {
    new Actions(driver).keyDown(Keys.CONTROL).sendKeys(key).keyUp(Keys.CONTROL).perform();
  }

  /** The size of the page, which may be narrower than a window can be. */
  void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Saves the page in target/screenshots, for a person to look at. */
  void screenshot(String name) {
    try {
      Path directory = Files.createDirectories(Path.of("target/screenshots"));
      Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Saves the page at a laptop's width and at a phone's, and checks that it fits both. */
  void screenshotsAtBothWidths(String name) {
    for (int width : List.of(390, 1280)) {
      resize(width, 1200);
      await(
          "a page that fits " + width + " px",
          () -> (Boolean) run("return document.documentElement.scrollWidth <= innerWidth"));
      screenshot(name + "-" + width);
    }
  }

  /** Since the last call: exceptions, and what the content security policy stopped. */
  List<String> scriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("/v1/") || !message.contains("Failed to load"))
        .toList();
  }

  void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline)
          .withFailMessage(() -> "waited in vain for " + what + " at " + url() + texts("body"))
          .isNegative();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private void act(String what, Runnable action) {
    await(
        what,
        () -> {
          try {
            action.run();
            return true;
          } catch (NoSuchElementException
              | StaleElementReferenceException
              | ElementNotInteractableException notYet) {
            return false;
          }
        });
  }

  @Override
  public void close() {
    driver.quit();
  }
}
