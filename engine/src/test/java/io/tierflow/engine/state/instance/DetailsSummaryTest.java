package io.tierflow.engine.state.instance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.schema.DeadlockedJoin;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.TimerRecord;
import org.junit.jupiter.api.Test;

class DetailsSummaryTest {
  @Test
  void findsTheFieldsOfEveryWireType() {
    ElementDetails.Builder details =
        ElementDetails.newBuilder()
            .setIncidentKey(-1)
            .setStartTimeMillis(-1)
            .addDeadlockedJoins(DeadlockedJoin.newBuilder().setGatewayIndex(1).setOwnerKey(2));
    details.getJobBuilder().setType("type");

    DetailsSummary summary = scanDetails(details);

    details
        .getAllFields()
        .keySet()
        .forEach(field -> assertThat(summary.mayAffect(field.getNumber())).isTrue());
    assertThat(summary.mayAffect(ElementDetails.JOIN_TOKENS_FIELD_NUMBER)).isFalse();
    assertThat(summary.mayHaveDueTimer(Long.MAX_VALUE - 1)).isFalse();
  }

  @Test
  void findsTheFirstDueTime() {
    ElementDetails.Builder details = ElementDetails.newBuilder();
    details.addTimersBuilder().setDueMillis(3_000);
    details.addTimersBuilder().setEventIndex(200).setDueMillis(2_000).setCycle("R/PT1S");
    details.addTimersBuilder().setDueMillis(4_000);

    assertThat(scanDetails(details).mayHaveDueTimer(1_999)).isFalse();
    assertThat(scanDetails(details).mayHaveDueTimer(2_000)).isTrue();
    assertThat(scanDetails(details.addTimers(TimerRecord.getDefaultInstance())).firstDueMillis())
        .isZero();
  }

  @Test
  void leavesLegacyFieldsToTheMigration() {
    DetailsSummary summary = scanDetails(ElementDetails.newBuilder().setLegacyMinEndMillis(1));

    assertThat(summary.mayAffect(ElementDetails.INCIDENT_KEY_FIELD_NUMBER)).isTrue();
    assertThat(summary.mayHaveDueTimer(0)).isTrue();
  }

  private static DetailsSummary scanDetails(ElementDetails.Builder details) {
    return DetailsSummary.scanDetails(RecordSection.of(details.build().toByteString()));
  }
}
