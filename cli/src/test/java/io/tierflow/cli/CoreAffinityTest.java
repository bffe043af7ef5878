package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAffinityTest {
  @Test
  void restrictsAndRestoresTheCoresOfAProcess() throws Exception {
    Process process = new ProcessBuilder("sleep", "60").start();
    try {
      List<Integer> cores = CoreAffinity.readCores(process.pid());
      assertThat(cores).isNotEmpty().isSorted();

      CoreAffinity.setCores(process.pid(), List.of(cores.getLast()));
      assertThat(CoreAffinity.readCores(process.pid())).containsExactly(cores.getLast());

      CoreAffinity.setCores(process.pid(), cores);
      assertThat(CoreAffinity.readCores(process.pid())).isEqualTo(cores);
    } finally {
      process.destroyForcibly();
    }
  }
}
