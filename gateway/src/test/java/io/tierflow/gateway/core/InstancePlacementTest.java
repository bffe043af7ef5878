package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.testing.TestModels;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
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
    return new InstancePlacement(new ProcessCache())
        .createRequest(creation, key, createMetadata(keyVariables), random);
  }

  @Test
  void usesTheMainKeyOfTheSelectedVersion() {
    Request latest = placeInstance(CREATION, null, "first", "second");
    assertThat(latest.getSlot()).isEqualTo(Slots.getSlotOfCorrelationKey("b"));
    assertThat(latest.getCreateInstance())
        .isEqualTo(CREATION.toBuilder().setPlacementKey("b").build());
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
    assertThat(placeInstance(CREATION, null).getCreateInstance()).isEqualTo(CREATION);
    assertThat(placeInstance(CREATION, "key")).isNull();
  }
}
