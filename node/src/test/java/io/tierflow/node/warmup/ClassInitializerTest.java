package io.tierflow.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClassInitializerTest {
  /** No static initializer may need a setting or a running node, or load a database's driver. */
  @Test
  void allClassesOfTheRequestPathInitialize() throws Exception {
    assertThat(ClassInitializer.initializeClasses())
        .extracting(Class::getName)
        .contains(
            "io.tierflow.raft.core.Effect$ReadEntries", "io.tierflow.engine.state.message.PageRuns")
        .noneMatch(name -> name.startsWith("io.tierflow.history") || name.contains(".testing."));
  }
}
