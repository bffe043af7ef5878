package io.tierflow.bpmn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compiles published models, if the corpus is beside the repository. */
class CorpusTest {
  private static final Path CORPUS = Path.of("../../shared/bpmn-corpus");

  @Test
  void compilesEveryValidModelOrNamesTheUnsupportedElement() throws IOException {
    assumeTrue(Files.isDirectory(CORPUS));
    List<Path> files;
    try (Stream<Path> paths = Files.list(CORPUS)) {
      files = paths.filter(path -> path.toString().endsWith(".bpmn")).sorted().toList();
    }
    int compiledCount = 0;
    for (Path file : files) {
      String name = file.getFileName().toString();
      byte[] xml = Files.readAllBytes(file);
      try {
        assertThat(BpmnCompiler.compileResource(name, xml).getFirst().getElements().toString())
            .isEqualTo(
                BpmnCompiler.compileDeployed(name, xml, new byte[0])
                    .getProcesses()
                    .getFirst()
                    .getElements()
                    .toString());
        compiledCount++;
      } catch (InvalidModelException e) {
        System.out.println(e.getMessage());
        assertThat(name).as(e.getMessage()).contains("BpmnParser");
        assertThat(e.getMessage()).containsPattern("line \\d+");
      }
    }
    System.out.println("Compiled " + compiledCount + " of " + files.size() + " models");
    assertThat(compiledCount).isGreaterThan(files.size() / 2);
  }
}
