package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader serves 100 calls per second to clients that retry, each with a slot of its own. */
class SlotStarvationTest {
  private static final int PUBLISHER_COUNT = 600;
  private static final int CREATOR_COUNT = 600;
  private static final long SERVICE_MILLIS = 10;
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long LOAD_MILLIS = 40_000;

  private final CoreFixture fixture = new CoreFixture(1, 1);
  private final GatewayCore core = fixture.addGateway();
  private final long loadEndMillis = fixture.getTimeMillis() + LOAD_MILLIS;
  private long maxPublicationMillis;
  private int creationCount;

  @BeforeEach
  void slowDownLeader() {
    fixture.cluster.isRecordingRequests = false;
    fixture.serviceNanos = Duration.ofMillis(SERVICE_MILLIS).toNanos();
  }

  /** Only gRPC publications pass the gates. */
  @ParameterizedTest
  @ValueSource(ints = {0, PUBLISHER_COUNT / 2, PUBLISHER_COUNT})
  void noSlotWaitsForThreeTimesTheServiceTimeOfAllSlots(int gatedCount) {
    runClients(gatedCount);

    assertThat(maxPublicationMillis).isLessThan(3 * PUBLISHER_COUNT * SERVICE_MILLIS);
  }

  @Test
  void refusedCreationsUseTheCapacityOnceThePublicationsEnd() {
    runClients(PUBLISHER_COUNT / 2);

    assertThat(creationCount).isEqualTo(CREATOR_COUNT);
  }

  private void runClients(int gatedCount) {
    for (int slot = 0; slot < PUBLISHER_COUNT; slot++) {
      publishRepeatedly(slot, slot < gatedCount);
    }
    Request.Builder creation =
        Request.newBuilder().setCreateInstance(CreateInstance.getDefaultInstance());
    for (int index = 0; index < CREATOR_COUNT; index++) {
      callUntilSuccess(
          creation.setSlot(PUBLISHER_COUNT + index).build(), false, () -> creationCount++);
    }
    fixture.runMillis(LOAD_MILLIS + 15_000);
  }

  private void publishRepeatedly(int slot, boolean isGated) {
    long startMillis = fixture.getTimeMillis();
    callUntilSuccess(
        CoreFixture.createPublication(slot, "m"),
        isGated,
        () -> {
          maxPublicationMillis =
              Math.max(maxPublicationMillis, fixture.getTimeMillis() - startMillis);
          if (fixture.getTimeMillis() < loadEndMillis) {
            publishRepeatedly(slot, isGated);
          }
        });
  }

  private void callUntilSuccess(Request request, boolean isGated, Runnable onSuccess) {
    Runnable retry = () -> callUntilSuccess(request, isGated, onSuccess);
    fixture.scheduler.schedule(
        Duration.ofMillis(fixture.scheduler.getRandom().nextInt(100, 400)),
        () -> {
          if (isGated
              && !core.getAdmissionGates().tryAdmitMessage(request.getSlot(), TIMEOUT_MILLIS)) {
            retry.run();
          } else {
            core.submitRequest(
                request, TIMEOUT_MILLIS, null, result -> (result.isOk() ? onSuccess : retry).run());
          }
        });
  }
}
