package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creations and messages each arrive at 3.5 times the capacity of a leader with few credits. */
class SlowStepOverloadTest extends OfferedLoadTestBase {
  private static final int ONSET_MILLIS = 15_000;
  private static final int DURATION_MILLIS = 30_000;

  private record Answer(boolean isCreation, Outcome outcome) {}

  private final List<Answer> answers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 50})
  void creationsAreRefusedBeforeMessages(int stepMillis) {
    fixture.serviceNanos = stepMillis * 1_000_000L;
    offerMixedLoad(stepMillis, ONSET_MILLIS);
    answers.clear();

    offerMixedLoad(stepMillis, DURATION_MILLIS - ONSET_MILLIS);

    assertThat(countAccepted(true)).as("accepted creations").isLessThan(countAccepted(false) / 4);
    assertThat(countAccepted(true) + countAccepted(false))
        .as("goodput")
        .isGreaterThan((DURATION_MILLIS - ONSET_MILLIS) / stepMillis * 9 / 10);
  }

  private long countAccepted(boolean isCreation) {
    return answers.stream()
        .filter(answer -> answer.isCreation() == isCreation && answer.outcome() == Outcome.OK)
        .count();
  }

  private void offerMixedLoad(int stepMillis, int durationMillis) {
    SplittableRandom random = new SplittableRandom(1);
    double arrivalMillis = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      for (; arrivalMillis < millis; arrivalMillis += random.nextExponential() * stepMillis / 7) {
        submitCall(random.nextBoolean(), random.nextInt(4_000));
      }
      fixture.runMillis(1);
    }
  }

  private void submitCall(boolean isCreation, int slot) {
    Request request =
        isCreation
            ? Request.newBuilder()
                .setSlot(slot)
                .setCreateInstance(CreateInstance.getDefaultInstance())
                .build()
            : CoreFixture.createPublication(slot, "m");
    core.submitRequest(
        request, 10_000, null, result -> answers.add(new Answer(isCreation, result.outcome())));
  }
}
