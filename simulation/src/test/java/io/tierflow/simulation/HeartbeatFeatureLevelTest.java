package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.simulation.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clock fields of heartbeats and their answers exist from feature level 5. */
@Tag("simulation")
class HeartbeatFeatureLevelTest {
  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void clockFieldsAreSentOnlyFromFeatureLevel5(int featureLevel, boolean isSent) {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1),
            VersionRange.newBuilder().setMin(4).setMax(featureLevel).build());
    List<ControlMessage.Heartbeat> heartbeats = new ArrayList<>();
    List<ControlMessage.Update> updates = new ArrayList<>();
    scenario.dropMessages(envelope -> {
      ControlMessage message = envelope.getControl();
      if (message.hasHeartbeat()) {
        heartbeats.add(message.getHeartbeat());
      } else if (message.hasUpdate()) {
        updates.add(message.getUpdate());
      }
      return false;
    });

    // Without a step, ignored_step_millis is 0 at both levels.
    scenario.cluster.expectUnverifiedClocks();
    scenario.cluster.getMachines().forEach(machine -> machine.getClock().stepSystemClock(120_000));
    scenario.runForMillis(3_000);

    assertThat(heartbeats).isNotEmpty();
    assertThat(updates).isNotEmpty();
    assertThat(updates.stream().anyMatch(ControlMessage.Update::hasLeaderMillis))
        .as("Update.leader_millis is sent")
        .isEqualTo(isSent);
    assertThat(heartbeats.stream().anyMatch(ControlMessage.Heartbeat::hasMinLeaderMillis))
        .as("Heartbeat.min_leader_millis is sent")
        .isEqualTo(isSent);
    assertThat(heartbeats.stream().anyMatch(heartbeat -> heartbeat.getIgnoredStepMillis() != 0))
        .as("Heartbeat.ignored_step_millis is sent")
        .isEqualTo(isSent);
  }
}
