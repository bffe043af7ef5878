package io.tierflow.engine.element;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.LoopDefinition;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.schema.LoopRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.LoopCollection;
import io.tierflow.engine.state.instance.VariableScope;
import java.util.List;

/** The body of a multi-instance activity. It starts one inner instance per step. */
record MultiInstanceBehavior(MultiInstanceBody body) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    Expression collection = body.getLoop().inputCollection();
    List<byte[]> items =
        StepFailure.evaluateOrFail(
            () -> collection.evaluateList(element.getVariables(), execution.getCalendarMillis()));
    element.editDetails().getLoopBuilder().setItemCount(items.size());
    if (body.getLoop().inputElement() != null) {
      new LoopCollection(element, RecordKind.LOOP_INPUT).writeAll(items);
    }
    execution.getInterpreter().scheduleElement(element);
  }

  @Override
  public void resumeElement(FlowContext execution, Element element) {
    LoopRecord.Builder loop = element.editDetails().getLoopBuilder();
    boolean isSequential = body.getLoop().sequential();
    if (!loop.getStopped() && loop.getStartedCount() < loop.getItemCount()) {
      if (!isSequential || !element.hasLiveChildren()) {
        startInner(execution, element, loop.getStartedCount());
        loop.setStartedCount(loop.getStartedCount() + 1);
      }
      if (!isSequential) {
        execution.getInterpreter().scheduleElement(element);
      }
    } else if (!element.hasLiveChildren()) {
      completeBody(execution, element);
    }
  }

  @Override
  public void onChildCompleted(FlowContext execution, Element element, Element child)
      throws StepFailure {
    LoopRecord.Builder loop = element.editDetails().getLoopBuilder();
    int outputBytes = collectOutput(execution, element, child);
    if (isCompletionConditionMet(execution, element, child)) {
      execution.getInterpreter().terminateChildren(element);
      completeBody(execution, element);
    }
    loop.setCompletedCount(loop.getCompletedCount() + 1);
    loop.setOutputBytes(loop.getOutputBytes() + outputBytes);
  }

  @Override
  public void releaseRecords(FlowContext execution, Element element) {
    if (body.getLoop().inputElement() != null) {
      new LoopCollection(element, RecordKind.LOOP_INPUT).deleteAll();
    }
    if (body.getLoop().outputElement() != null) {
      getOutputs(element).deleteAll();
    }
  }

  /** Returns the bytes that the child's item adds to the output collection. */
  private int collectOutput(FlowContext execution, Element element, Element child)
      throws StepFailure {
    Expression outputElement = body.getLoop().outputElement();
    if (outputElement == null) {
      return 0;
    }
    // A retry after a failed completion condition keeps the item: its variables may have changed.
    int index = child.getDetails().getLoopIndex();
    byte[] collected =
        child.getDetails().getHadIncident() ? getOutputs(element).findItem(index) : null;
    byte[] output =
        collected != null
            ? collected
            : StepFailure.evaluateOrFail(() ->
                outputElement.evaluateJson(child.getVariables(), execution.getCalendarMillis()));
    long totalBytes = element.getDetails().getLoop().getOutputBytes() + output.length + 1;
    if (totalBytes > JsonDocuments.MAX_DOCUMENT_BYTES) {
      throw new StepFailure(
          ErrorType.EXTRACT_VALUE_ERROR,
          "Expected the output collection of %s to have at most %d bytes, but it would have %d"
              .formatted(body, JsonDocuments.MAX_DOCUMENT_BYTES, totalBytes));
    }
    getOutputs(element).writeItem(index, output);
    return output.length + 1;
  }

  private void completeBody(FlowContext execution, Element element) {
    String outputName = body.getLoop().outputCollection();
    if (outputName != null) {
      JsonVariable outputs = new JsonVariable(outputName, getOutputs(element).readJson());
      element.getParent().getVariables().mergeVariables(List.of(outputs));
    }
    execution.getInterpreter().completeElement(element);
  }

  private void startInner(FlowContext execution, Element element, int index) {
    LoopDefinition definition = body.getLoop();
    Element inner = execution.getInterpreter().activateElement(element, body.getInnerActivity());
    inner.editDetails().setLoopIndex(index);
    VariableScope variables = inner.getVariables();
    if (definition.outputElementVariable() != null) {
      variables.setLocal(definition.outputElementVariable(), JsonDocuments.encodeNull());
    }
    if (definition.inputElement() != null) {
      byte[] item = new LoopCollection(element, RecordKind.LOOP_INPUT).readItem(index);
      variables.setLocal(definition.inputElement(), item);
    }
    variables.setLocal("loopCounter", JsonDocuments.encodeLong(index + 1L));
  }

  private boolean isCompletionConditionMet(FlowContext execution, Element element, Element child)
      throws StepFailure {
    Expression condition = body.getLoop().completionCondition();
    if (condition == null) {
      return false;
    }
    LoopRecord loop = element.getDetails().getLoop();
    int completedCount = loop.getCompletedCount() + 1;
    // All instances of a parallel body count as created with it, although each step starts one.
    int createdCount = body.getLoop().sequential() ? loop.getStartedCount() : loop.getItemCount();
    List<JsonVariable> overlay =
        List.of(
            createCount("numberOfInstances", createdCount),
            createCount(
                "numberOfActiveInstances",
                createdCount - completedCount - loop.getTerminatedCount()),
            createCount("numberOfCompletedInstances", completedCount),
            createCount("numberOfTerminatedInstances", loop.getTerminatedCount()));
    VariableLookup lookup = child.getVariables().withOverlay(overlay);
    return StepFailure.evaluateOrFail(
        () -> condition.evaluateBoolean(lookup, execution.getCalendarMillis()));
  }

  private static JsonVariable createCount(String name, int count) {
    return new JsonVariable(name, JsonDocuments.encodeLong(count));
  }

  private static LoopCollection getOutputs(Element element) {
    return new LoopCollection(element, RecordKind.LOOP_OUTPUT);
  }
}
