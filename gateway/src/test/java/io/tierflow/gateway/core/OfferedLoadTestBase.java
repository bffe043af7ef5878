package io.tierflow.gateway.core;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Request;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;

/** One gateway, an open-loop load and the counts of its outcomes. */
abstract class OfferedLoadTestBase {
  final CoreFixture fixture = new CoreFixture(1, 2);
  GatewayCore core = fixture.addGateway();
  final Map<Outcome, Integer> counts = new TreeMap<>();
  long maxLatencyMillis;
  long maxRefusalMillis;

  @BeforeEach
  void skipRequestRecords() {
    fixture.cluster.isRecordingRequests = false;
  }

  void offerLoad(int callsPerMillisecond, int durationMillis) {
    Request request = CoreFixture.createPublication(0, "m");
    for (int millis = 0; millis < durationMillis; millis++) {
      long startMillis = fixture.getTimeMillis();
      for (int index = 0; index < callsPerMillisecond; index++) {
        core.submitRequest(
            request,
            10_000,
            null,
            result -> {
              counts.merge(result.outcome(), 1, Integer::sum);
              long latencyMillis = fixture.getTimeMillis() - startMillis;
              maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
              maxRefusalMillis = Math.max(maxRefusalMillis, result.isOk() ? 0 : latencyMillis);
            });
      }
      fixture.runMillis(1);
    }
  }
}
