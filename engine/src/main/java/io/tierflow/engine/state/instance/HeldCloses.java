package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.SpilledCloses;
import java.util.ArrayList;
import java.util.List;

/**
 * The held closes of an instance. Each confirmation of a new wait rewrites its attributes, so those
 * keep only {@link #MAX_INLINE_COUNT}, and one record has the others. While that record exists, the
 * attributes have at least that many, and their list can be appended to without a read.
 */
public final class HeldCloses {
  public static final int MAX_INLINE_COUNT = 64;

  private HeldCloses() {}

  /** Returns all closes, the oldest first. */
  public static List<HeldClose> listCloses(Instance instance) {
    List<HeldClose> inline = instance.getAttributes().getHeldClosesList();
    if (!instance.getAttributes().getHasSpilledCloses()) {
      return inline;
    }
    List<HeldClose> closes = new ArrayList<>(inline);
    closes.addAll(
        MAX_INLINE_COUNT,
        requireNonNull(instance.getState().readRecord(createKey(instance), SpilledCloses.parser()))
            .getClosesList());
    return closes;
  }

  /** Moves all closes into the attributes. Must precede the removal of any. */
  public static void inlineCloses(Instance instance) {
    if (instance.getAttributes().getHasSpilledCloses()) {
      List<HeldClose> closes = listCloses(instance);
      instance.editAttributes().clearHasSpilledCloses().clearHeldCloses().addAllHeldCloses(closes);
      instance.getState().getTransaction().delete(createKey(instance));
    }
  }

  static void spillCloses(Instance instance) {
    if (instance.getAttributes().getHeldClosesCount() <= MAX_INLINE_COUNT
        || instance.getState().getTransaction().getFeatureLevel() < 5) {
      return;
    }
    List<HeldClose> closes = List.copyOf(listCloses(instance));
    SpilledCloses spilled =
        SpilledCloses.newBuilder()
            .addAllCloses(closes.subList(MAX_INLINE_COUNT, closes.size()))
            .build();
    instance.getState().getTransaction().put(createKey(instance), spilled.toByteString());
    InstanceAttributes.Builder attributes = instance.editAttributes().setHasSpilledCloses(true);
    attributes.clearHeldCloses().addAllHeldCloses(closes.subList(0, MAX_INLINE_COUNT));
  }

  private static ByteString createKey(Instance instance) {
    return instance.getState().startKey(RecordKind.HELD_CLOSES).addLong(instance.getKey()).build();
  }
}
