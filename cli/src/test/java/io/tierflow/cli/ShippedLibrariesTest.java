package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.security.oauthbearer.DefaultJwtValidator;
import org.junit.jupiter.api.Test;

/** Unlike the export's own tests, this module has no library of Kafka's broker. */
class ShippedLibrariesTest {
  @Test
  void kafkaClientCanLinkItsOauthClasses() {
    assertThat(DefaultJwtValidator.class.getConstructors()).isNotEmpty();
  }
}
