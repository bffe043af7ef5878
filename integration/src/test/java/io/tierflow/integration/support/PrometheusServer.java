package io.tierflow.integration.support;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A Prometheus process that evaluates the shipped alert rules on loopback targets. */
public final class PrometheusServer implements AutoCloseable {
  public static final Path RULES_FILE =
      Path.of(System.getProperty("tierflow.home"), "packaging", "alerts.yml").toAbsolutePath();

  private final ChildProcess child;
  private final NodeEndpoints endpoints;

  public PrometheusServer(Path directory, List<Integer> targetPorts) throws IOException {
    Path configFile = directory.resolve("prometheus.yml");
    Files.writeString(
        configFile,
        """
        global: {scrape_interval: 500ms, evaluation_interval: 500ms}
        rule_files: ['%s']
        scrape_configs: [{job_name: tierflow, static_configs: [{targets: %s}]}]
        """
            .formatted(
                RULES_FILE, targetPorts.stream().map(port -> "'127.0.0.1:" + port + "'").toList()));
    endpoints = new NodeEndpoints(TestCluster.findFreeBasePort());
    child =
        ChildProcess.start(
            directory,
            Map.of(),
            List.of(
                "prometheus",
                "--config.file=" + configFile,
                "--storage.tsdb.path=" + directory.resolve("prometheus"),
                "--web.listen-address=127.0.0.1:" + endpoints.httpPort()));
  }

  public static boolean isInstalled() {
    return Files.isExecutable(Path.of("/usr/bin/prometheus"));
  }

  /** Returns whether the server runs and has a value of {@code metric}. */
  public boolean hasSeries(String metric) throws Exception {
    String path = "/api/v1/query?query=" + metric;
    return endpoints.fetchStatusCode(path) == 200
        && !endpoints.fetchJson(path).at("/data/result").isEmpty();
  }

  /** Returns the alerts whose expression holds, whether or not their {@code for} has elapsed. */
  public Set<String> getActiveAlerts() throws Exception {
    return endpoints
        .fetchJson("/api/v1/alerts")
        .at("/data/alerts")
        .valueStream()
        .map(alert -> alert.at("/labels/alertname"))
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    child.close();
  }
}
