package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class InstanceListCommandTest {
  @Test
  void namesTheHistoryThatTheIndexLacks() {
    ObjectNode page = ClientOptions.createObject();
    ObjectNode index = page.putObject("index").put("hasGap", false).putNull("truncatedUntil");
    assertThat(InstanceListCommand.listOmissions(page)).isEmpty();

    index.put("hasGap", true).put("truncatedUntil", "2026-01-01T00:00:00.000Z");

    assertThat(String.join(". ", InstanceListCommand.listOmissions(page)))
        .contains("has missed events", "deleted what ended until 2026-01-01");
  }
}
