package io.tierflow.engine.execution.message;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.DetachedEvaluation;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Lets a search find an instance by a main correlation key that did not place it. For its whole
 * life, the instance subscribes to a channel of that key to which nobody can publish.
 */
public final class MainKeys {
  private final FlowContext execution;

  public MainKeys(FlowContext execution) {
    this.execution = execution;
  }

  /** Returns the empty string if the start variables determine no main key. */
  public String evaluateKey(Definition definition, ByteString variables) {
    Expression expression = definition.process().getMainCorrelationKey();
    if (expression == null || expression.getVariableNames().isEmpty() || variables.isEmpty()) {
      return "";
    }
    try {
      // The time is that with which a gateway places an instance.
      return expression.evaluateCorrelationKey(
          new ChargedLookup().withOverlay(Records.splitVariables(variables)), 0);
    } catch (EvaluationException e) {
      return "";
    }
  }

  /** Must precede the new instance's first step. */
  public void registerInstance(Instance instance, String mainKey) {
    if (!mainKey.isEmpty() && !mainKey.equals(instance.getPlacementKey())) {
      if (execution.getTransaction().getFeatureLevel() >= 5) {
        instance.editAttributes().setMainKey(mainKey);
      }
      Element root = instance.getRoot();
      execution
          .getSubscriptions()
          .openSubscription(root, root.getNode(), Channel.MAIN_KEY_NAME, mainKey);
    }
  }

  /** Has no variables, and charges the transaction. */
  private final class ChargedLookup implements VariableLookup {
    @Override
    public byte @Nullable [] getVariable(String name) {
      return null;
    }

    @Override
    public long nextRandomLong() {
      return execution.getTransaction().generateKey();
    }

    @Override
    public void chargeCost(long cost) {
      execution.getState().getBudget().chargeWork(cost);
    }

    @Override
    public DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
      return execution
          .getTransaction()
          .computeInBackground(evaluation, DetachedEvaluation.Result.class, evaluation::run);
    }
  }
}
