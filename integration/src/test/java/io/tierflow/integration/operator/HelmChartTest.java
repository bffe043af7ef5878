package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tierflow.integration.support.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the one scenario of {@code bin/kubernetes-scenarios} that starts no node. */
@Tag("process")
class HelmChartTest {
  private static final String PREREQUISITE_CHECK =
      "hash helm kubectl etcd kube-apiserver kube-controller-manager kube-scheduler openssl python3 ip"
          + " && unshare --net --pid --mount-proc --fork true";

  @TempDir Path directory;

  @Test
  void controlPlaneAdmitsSpreadsAndProtectsThePods() throws IOException {
    try (ChildProcess check =
        ChildProcess.start(directory, Map.of(), List.of("bash", "-c", PREREQUISITE_CHECK))) {
      assumeThat(check.process().onExit().join().exitValue()).as(check.readOutput()).isZero();
    }
    Path launcher = Path.of(System.getProperty("tierflow.home"), "bin/kubernetes-scenarios");

    try (ChildProcess scenario =
        ChildProcess.start(directory, Map.of(), List.of(launcher.toString(), "manifests"))) {
      assertThat(scenario.awaitSuccess()).contains("PASS manifests");
    }
  }
}
