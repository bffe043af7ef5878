package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.gateway.testing.TestModels;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InstancePlacementTest {
  private static final CreateInstance CREATION =
      CreateInstance.newBuilder()
          .setProcessId("shipment")
          .setVersion(-1)
          .setVariables(ByteString.copyFromUtf8("{\"first\":42,\"second\":\"b\"}"))
          .build();

  private final RandomGenerator random = new SplittableRandom(1);

  /** Returns metadata with one version of the process per key variable. */
  private static Metadata createMetadata(String... keyVariables) {
    Metadata.Builder metadata = Metadata.newBuilder();
    for (String keyVariable : keyVariables) {
      int version = metadata.getDeploymentsCount() + 1;
      metadata
          .addDeploymentsBuilder()
          .setSequence(version)
          .addResourcesBuilder()
          .setName("shipment.bpmn")
          .setContent(ByteString.copyFrom(TestModels.createShipment(keyVariable)))
          .addProcessesBuilder()
          .setProcessId("shipment")
          .setVersion(version)
          .setDefinitionKey(version);
    }
    return metadata.build();
  }

  private @Nullable Request placeInstance(
      CreateInstance creation, @Nullable String key, String... keyVariables) {
    return placeInstance(creation, key, createMetadata(keyVariables));
  }

  private @Nullable Request placeInstance(
      CreateInstance creation, @Nullable String key, Metadata metadata) {
    InstancePlacement placement =
        new InstancePlacement(
            new ProcessCache(), sequence -> metadata.getDeployments((int) sequence - 1));
    placement.compileMainKey(creation, key, metadata);
    return placement.createRequest(creation, key, metadata, () -> random.nextInt(Slots.COUNT));
  }

  private static Metadata deleteVersion(Metadata metadata, int version) {
    Metadata.Builder updated = metadata.toBuilder();
    updated
        .addDeploymentsBuilder()
        .getDeletionBuilder()
        .setDefinition(metadata.getDeployments(version - 1).getResources(0).getProcesses(0));
    return updated.build();
  }

  @Test
  void aDeletionChangesTheLatestVersionButDoesNotMoveAnIdempotentCreation() {
    Metadata metadata = createMetadata("first", "second");
    Request before = placeInstance(CREATION, "key", metadata);

    assertThat(placeInstance(CREATION, "key", deleteVersion(metadata, 1))).isEqualTo(before);
    assertThat(placeInstance(CREATION, "key", deleteVersion(deleteVersion(metadata, 1), 2)))
        .isEqualTo(before);
    assertThat(placeInstance(CREATION, null, deleteVersion(metadata, 2)).getSlot())
        .isEqualTo(Slots.getSlotOfCorrelationKey("42"));
  }

  @Test
  void anIdempotentCreationWaitsWhileTheModelIsUnreadable() {
    Metadata metadata = createMetadata("first");
    InstancePlacement placement = new InstancePlacement(new ProcessCache(), _ -> null);

    placement.compileMainKey(CREATION, "key", metadata);

    assertThat(
            placement.createRequest(CREATION, "key", metadata, () -> random.nextInt(Slots.COUNT)))
        .isNull();
  }

  @Test
  void usesTheMainKeyOfTheSelectedVersion() {
    Request latest = placeInstance(CREATION, null, "first", "second");
    assertThat(latest.getSlot()).isEqualTo(Slots.getSlotOfCorrelationKey("b"));
    assertThat(latest.getCreateInstance())
        .isEqualTo(CREATION.toBuilder().setPlacementKey("b").setPlacementDefinitionKey(2).build());
    assertThat(
            placeInstance(CREATION.toBuilder().setVersion(1).build(), null, "first", "second")
                .getSlot())
        .isEqualTo(Slots.getSlotOfCorrelationKey("42"));
  }

  @Test
  void aLaterDeploymentDoesNotMoveAnIdempotentCreation() {
    assertThat(placeInstance(CREATION, "key", "first", "second"))
        .isEqualTo(placeInstance(CREATION, "key", "first"));
    assertThat(placeInstance(CREATION, "key", "absent", "second"))
        .isEqualTo(placeInstance(CREATION, "key", "absent"));
  }

  @Test
  void anUnknownProcessGoesToAPartitionUnlessTheCreationIsIdempotent() {
    assertThat(placeInstance(CREATION, null).getCreateInstance())
        .isEqualTo(CREATION.toBuilder().setPlacementDefinitionKey(0).build());
    assertThat(placeInstance(CREATION, "key")).isNull();
  }

  @Test
  void aRandomMainKeyDoesNotMoveAnIdempotentCreation() {
    for (String expression : List.of("uuid()", "string(random number())")) {
      String mainKey = "if absent = null then " + expression + " else absent";
      assertThat(placeInstance(CREATION, "key", mainKey))
          .isEqualTo(placeInstance(CREATION, "key", mainKey));
      assertThat(placeInstance(CREATION, "key", mainKey).getSlot())
          .isNotEqualTo(placeInstance(CREATION, "other", mainKey).getSlot());
    }
  }

  @Test
  void anUnusedRandomValueDoesNotChangeTheSlotOfAnIdempotentCreation() {
    assertThat(placeInstance(CREATION, "key", "if uuid() = null then first else second").getSlot())
        .isEqualTo(Slots.getSlotOfCorrelationKey("b"));
  }
}
