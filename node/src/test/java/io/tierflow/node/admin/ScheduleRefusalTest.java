package io.tierflow.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Metadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A control leader of 0.4.0 would drop the lease, so the receiving node refuses first. */
class ScheduleRefusalTest {
  @ParameterizedTest
  @CsvSource({
    "4, second, 60000, true, true",
    "4, first, 0, true, true",
    "4, first, 60000, true, false",
    "4, second, 60000, false, false",
    "5, second, 60000, true, false"
  })
  void receivingNodeRefusesToLeaveALeasedStoreBelowLevel5(
      int featureLevel,
      String location,
      long intervalMillis,
      boolean usesLease,
      boolean isRefused) {
    Metadata.Builder metadata = Metadata.newBuilder().setFeatureLevel(featureLevel);
    metadata
        .getBackupsBuilder()
        .setSchedule(createSchedule("first", 60_000, true))
        .getArchiveBuilder()
        .setRequiresLease(true);
    ControlRequest request =
        ControlRequest.newBuilder()
            .setScheduleBackups(createSchedule(location, intervalMillis, usesLease))
            .build();

    assertThat(AdminService.findRefusal(metadata.build(), request) != null).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"true, OK, REFUSED, false", "false, OK, OK, true", "true, TIMEOUT, TIMEOUT, false"})
  void outdatedNodeDecidesByTheMetadataOfTheLeader(
      boolean requiresLease,
      ControlResponse.Status leaderStatus,
      ControlResponse.Status expectedStatus,
      boolean isSubmitted) {
    Metadata.Builder metadata = Metadata.newBuilder().setFeatureLevel(4);
    ControlRequest request =
        ControlRequest.newBuilder()
            .setScheduleBackups(createSchedule("second", 60_000, true))
            .build();
    List<ControlRequest> submitted = new ArrayList<>();
    List<ControlResponse> responses = new ArrayList<>();

    AdminService.submitOperation(
        metadata::build,
        (next, callback) -> {
          submitted.add(next);
          metadata
              .getBackupsBuilder()
              .setSchedule(createSchedule("first", 60_000, requiresLease))
              .getArchiveBuilder()
              .setRequiresLease(requiresLease);
          callback.accept(ControlResponse.newBuilder().setStatus(leaderStatus).build());
        },
        request,
        responses::add);

    assertThat(responses).extracting(ControlResponse::getStatus).containsExactly(expectedStatus);
    assertThat(submitted.contains(request)).isEqualTo(isSubmitted);
  }

  private static BackupSchedule createSchedule(
      String location, long intervalMillis, boolean usesLease) {
    BackupSchedule.Builder schedule = BackupSchedule.newBuilder().setIntervalMillis(intervalMillis);
    schedule.getSettingsBuilder().setLocation(location);
    schedule.getArchiveBuilder().setUsesLease(usesLease);
    return schedule.build();
  }
}
