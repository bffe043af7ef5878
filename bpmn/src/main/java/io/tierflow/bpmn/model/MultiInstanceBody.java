package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The scope around the instances of a multi-instance activity. The body has the sequence flows and
 * boundary events; the inner activity has the mappings.
 */
public final class MultiInstanceBody extends Activity {
  private final LoopDefinition loop;
  @Nullable Activity innerActivity;

  MultiInstanceBody(ElementHeader header, LoopDefinition loop) {
    super(header);
    this.loop = loop;
  }

  public LoopDefinition getLoop() {
    return loop;
  }

  public Activity getInnerActivity() {
    return requireNonNull(innerActivity);
  }
}
