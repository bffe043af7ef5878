package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessCacheTest {
  @Test
  void sharesOneGraphAmongThreadsAndResourceNames() {
    ProcessCache cache = new ProcessCache();

    assertThat(
            IntStream.range(0, 16)
                .parallel()
                .mapToObj(index -> getResource(cache, "r" + index, "a"))
                .distinct())
        .hasSize(1);
  }

  @Test
  void staysWithinItsBudgetAndKeepsTheResourceInUse() {
    long maxBytes = 3 * getResource(new ProcessCache(), "r", "a00").getSizeBytes();
    ProcessCache cache = new ProcessCache(maxBytes);
    CompiledResource used = getResource(cache, "r", "a00");
    CompiledResource unused = getResource(cache, "r", "a01");

    for (int index = 10; index < 30; index++) {
      used.markUsed();
      getResource(cache, "r", "a" + index);
      assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(maxBytes);
    }

    assertThat(getResource(cache, "r", "a00")).isSameAs(used);
    assertThat(getResource(cache, "r", "a01")).isNotSameAs(unused);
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

    assertThat(cache.getOrCompileDeployed("r", withoutStartEvent, new byte[0]).getProcesses())
        .hasSize(1);
    assertThatThrownBy(() -> cache.getOrCompile("r", withoutStartEvent))
        .hasMessageContaining("start event");
  }

  /** The document has 150 KB, and each of its processes would compile the same 60 KB expression. */
  @Test
  void refusesASmallDocumentThatIsLargeOnceCompiled() {
    String processes =
        IntStream.range(0, 1_000)
            .mapToObj(
                "<process id='p%d' isExecutable='true'><receiveTask messageRef='otherMessage'/></process>"
                    ::formatted)
            .collect(Collectors.joining());
    String document =
        Models.createDocument(Models.START)
            .replace("=customsId", "=[" + "1,".repeat(30_000) + "1]")
            .replace("</process>", "</process>" + processes);

    assertThatThrownBy(() -> new ProcessCache().getOrCompile("r", document.getBytes(UTF_8)))
        .hasMessageContaining("the limit is " + BpmnCompiler.MAX_COMPILED_BYTES);
  }

  private static CompiledResource getResource(
      ProcessCache cache, String resourceName, String startEventId) {
    byte[] content =
        Models.createDocument("<startEvent id='" + startEventId + "'/>").getBytes(UTF_8);
    return assertDoesNotThrow(() -> cache.getOrCompile(resourceName, content));
  }
}
