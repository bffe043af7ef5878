package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tierflow.bpmn.model.ExecutableProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessCacheTest {
  @Test
  void sharesOneGraphAmongThreadsAndResourceNames() {
    ProcessCache cache = new ProcessCache();

    assertThat(
            IntStream.range(0, 16)
                .parallel()
                .mapToObj(index -> getProcess(cache, "r" + index, "a"))
                .distinct())
        .hasSize(1);
  }

  @Test
  void evictsTheLeastRecentlyUsedResource() {
    ProcessCache cache = new ProcessCache(2L * createContent("a").length);
    ExecutableProcess first = getProcess(cache, "r", "a");
    ExecutableProcess second = getProcess(cache, "r", "b");
    getProcess(cache, "r", "a");
    getProcess(cache, "r", "c");

    assertThat(getProcess(cache, "r", "a")).isSameAs(first);
    assertThat(getProcess(cache, "r", "b")).isNotSameAs(second);
  }

  @Test
  void namesTheCurrentResourceInEachFailure() {
    ProcessCache cache = new ProcessCache();

    assertThatThrownBy(() -> cache.getOrCompile("first", new byte[1]))
        .hasMessageContaining("'first'");
    assertThatThrownBy(() -> cache.getOrCompile("second", new byte[1]))
        .hasMessageContaining("'second'");
  }

  @Test
  void validatesAResourceThatWasCachedWithoutValidation() throws Exception {
    ProcessCache cache = new ProcessCache();
    byte[] withoutStartEvent = Models.createDocument("").getBytes(UTF_8);

    assertThat(cache.getOrCompileDeployed("r", withoutStartEvent, new byte[0])).hasSize(1);
    assertThatThrownBy(() -> cache.getOrCompile("r", withoutStartEvent))
        .hasMessageContaining("start event");
  }

  private static byte[] createContent(String startEventId) {
    return Models.createDocument("<startEvent id='" + startEventId + "'/>").getBytes(UTF_8);
  }

  private static ExecutableProcess getProcess(
      ProcessCache cache, String resourceName, String startEventId) {
    return assertDoesNotThrow(
        () -> cache.getOrCompile(resourceName, createContent(startEventId)).getFirst());
  }
}
