package io.tierflow.engine.element;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.ConditionalGateway;
import io.tierflow.bpmn.model.DecisionTask;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.PassThroughTask;
import io.tierflow.bpmn.model.ReceiveTask;
import io.tierflow.bpmn.model.ScriptTask;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.engine.execution.flow.Behavior;

/** Selects the behavior of an element. */
public final class Behaviors {
  private static final Behavior PASS_THROUGH = new Behavior() {};

  private Behaviors() {}

  public static Behavior getBehavior(FlowNode node) {
    return node.getBehavior(Behavior.class, Behaviors::createBehavior);
  }

  private static Behavior createBehavior(FlowNode node) {
    return switch (node) {
      case FlowContainer container -> new ContainerBehavior(container);
      case StartEvent event -> new StartEventBehavior(event);
      case CatchEvent event -> getCatchBehavior(event, event.getDefinition());
      case ReceiveTask task -> getCatchBehavior(task, task.getMessage());
      case ThrowEvent event -> getThrowBehavior(event);
      case JobTask task -> new JobBehavior(task.getJob());
      case Listener listener -> new ListenerBehavior(listener);
      case UserTask task -> new UserTaskBehavior(task);
      case ScriptTask task -> new ScriptTaskBehavior(task);
      case DecisionTask task -> new DecisionTaskBehavior(task);
      case CallActivity activity -> new CallActivityBehavior(activity);
      case MultiInstanceBody body -> new MultiInstanceBehavior(body);
      case ConditionalGateway gateway -> new ConditionalGatewayBehavior(gateway);
      case EventBasedGateway gateway -> new EventBasedGatewayBehavior(gateway);
      case ParallelGateway _, PassThroughTask _ -> PASS_THROUGH;
    };
  }

  private static Behavior getCatchBehavior(FlowNode node, EventDefinition definition) {
    return definition instanceof EventDefinition.Link
        ? PASS_THROUGH
        : new CatchBehavior(node, definition);
  }

  private static Behavior getThrowBehavior(ThrowEvent event) {
    return switch (event.getDefinition()) {
      case EventDefinition.MessageJob message -> new JobBehavior(message.job());
      case EventDefinition.Signal signal -> new SignalThrowBehavior(signal);
      case EventDefinition.ErrorThrow error -> new ErrorThrowBehavior(error);
      case EventDefinition.EscalationThrow escalation -> new EscalationThrowBehavior(escalation);
      case EventDefinition.Link _ -> new LinkThrowBehavior(requireNonNull(event.getLinkTarget()));
      case EventDefinition.Terminate _ -> new TerminateBehavior();
      case EventDefinition.Compensation _ -> new CompensationThrowBehavior(event);
      default -> PASS_THROUGH;
    };
  }
}
