package io.tierflow.bpmn.decision;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.FeelSession;
import io.tierflow.bpmn.expression.LimitExceededException;
import java.util.List;
import java.util.regex.Pattern;
import org.camunda.dmn.DmnEngine.EvalContext;
import org.camunda.dmn.DmnEngine.Failure;
import org.camunda.dmn.evaluation.BusinessKnowledgeEvaluator;
import org.camunda.dmn.evaluation.ContextEvaluator;
import org.camunda.dmn.evaluation.DecisionEvaluator;
import org.camunda.dmn.evaluation.FunctionDefinitionEvaluator;
import org.camunda.dmn.evaluation.InvocationEvaluator;
import org.camunda.dmn.evaluation.ListEvaluator;
import org.camunda.dmn.evaluation.RelationEvaluator;
import org.camunda.dmn.parser.FeelExpression;
import org.camunda.dmn.parser.ParsedBusinessKnowledgeModel;
import org.camunda.dmn.parser.ParsedContext;
import org.camunda.dmn.parser.ParsedDecision;
import org.camunda.dmn.parser.ParsedDecisionLogic;
import org.camunda.dmn.parser.ParsedDecisionTable;
import org.camunda.dmn.parser.ParsedExpression;
import org.camunda.dmn.parser.ParsedFunctionDefinition;
import org.camunda.dmn.parser.ParsedInvocation;
import org.camunda.dmn.parser.ParsedList;
import org.camunda.dmn.parser.ParsedLiteralExpression;
import org.camunda.dmn.parser.ParsedRelation;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.jspecify.annotations.Nullable;
import scala.collection.mutable.ListBuffer;
import scala.util.Either;
import scala.util.Left;
import scala.util.Right;

/**
 * One evaluation by dmn-scala's evaluators. They are connected here instead of by {@code
 * DmnEngine}, so that FEEL runs in the session and their own work is charged before it is done.
 */
final class DecisionEvaluation {
  /** Reached well before the stack overflows, which would depend on the JIT compiler. */
  private static final int MAX_LOGIC_DEPTH = 64;

  /**
   * The library appends to a linked list by copying it. This many copied items are one operation.
   */
  private static final int COPIED_ITEMS_PER_OPERATION = 50;

  /** The end of a message of the library, which quotes values. */
  private static final Pattern QUOTED_VALUES = Pattern.compile("(?s)( but found '|\\. found: ).*");

  private final FeelSession session;
  private final ParsedDecision requested;
  private final @Nullable DecisionTrace trace;
  private final BusinessKnowledgeEvaluator knowledge;
  private ParsedDecision current;
  private int logicDepth;

  DecisionEvaluation(FeelSession session, ParsedDecision requested, boolean isTraced) {
    this.session = session;
    this.requested = requested;
    current = requested;
    trace = isTraced ? new DecisionTrace(session) : null;
    knowledge = new BusinessKnowledgeEvaluator(this::evaluateModelLogic, FeelSession.VALUE_MAPPER);
  }

  DecisionResult computeResult() {
    try {
      DecisionEvaluator evaluator =
          new DecisionEvaluator(
              this::evaluateDecisionLogic,
              (model, context) -> knowledge.createFunction(chargeRequirements(model), context));
      Either<Failure, Val> result =
          evaluator.eval(
              requested,
              new EvalContext(null, session.readVariables(), requested, new ListBuffer<>()));
      List<DecisionResult.EvaluatedDecision> evaluated =
          trace == null ? List.of() : trace.describeDecisions();
      return result.fold(
          failure ->
              createFailure(QUOTED_VALUES.matcher(failure.message()).replaceFirst(""), evaluated),
          value -> new DecisionResult(session.writeValue(value), null, evaluated));
    } catch (LimitExceededException e) {
      return createFailure(String.valueOf(e.getMessage()), List.of());
    } catch (RuntimeException | StackOverflowError e) {
      // Built-in functions throw on some arguments, and the library on rules that lack an entry.
      return createFailure("an operation failed with " + e.getClass().getSimpleName(), List.of());
    }
  }

  /** An empty input entry matches every value. */
  static Either<Failure, Val> evaluateExpression(
      FeelSession session,
      ParsedExpression expression,
      scala.collection.immutable.Map<String, Object> scope) {
    session.chargeOperations(1);
    try {
      return new Right<>(
          expression instanceof FeelExpression feel
              ? session.evaluateExpression(feel.expression(), scope)
              : new ValBoolean(true));
    } catch (EvaluationException e) {
      return new Left<>(new Failure(e.getMessage()));
    }
  }

  /** The library may compare the value, or quote it in a message. */
  static Either<Failure, Val> evaluateValue(
      FeelSession session, ParsedExpression expression, EvalContext context) {
    Either<Failure, Val> result = evaluateExpression(session, expression, context.variables());
    if (result instanceof Right<Failure, Val> value) {
      session.chargeTraversal(value.value());
    }
    return result;
  }

  /** Charges for a list of {@code itemCount} results that the library is about to build. */
  static void chargeList(FeelSession session, long itemCount) {
    session.chargeOperations(itemCount + itemCount * itemCount / 2 / COPIED_ITEMS_PER_OPERATION);
  }

  private DecisionResult createFailure(
      String cause, List<DecisionResult.EvaluatedDecision> evaluated) {
    return DecisionResult.createFailure(requested.id(), current.id(), cause, evaluated);
  }

  /** Runs after the decision's requirements, so no two calls are nested. */
  private Either<Failure, Val> evaluateDecisionLogic(
      ParsedDecisionLogic logic, EvalContext context) {
    current = (ParsedDecision) context.currentElement();
    chargeList(session, current.requiredDecisions().size() + (long) current.requiredBkms().size());
    TableEvaluation table =
        logic instanceof ParsedDecisionTable parsed ? new TableEvaluation(session, parsed) : null;
    Either<Failure, Val> result =
        table == null ? evaluateLogic(logic, context) : table.evaluateTable(context);
    if (trace != null) {
      trace.addDecision(current, table, result);
    }
    return result;
  }

  /** The library has just checked the arguments, whose number {@link LogicCheck} limits. */
  private Either<Failure, Val> evaluateModelLogic(ParsedDecisionLogic logic, EvalContext context) {
    chargeArguments(((ParsedBusinessKnowledgeModel) context.currentElement()).parameters().size());
    return evaluateLogic(logic, context);
  }

  /** Checking a type compiles a regular expression. */
  private void chargeArguments(int count) {
    chargeList(session, count);
    session.chargeOperations(count);
  }

  private Either<Failure, Val> evaluateLogic(ParsedDecisionLogic logic, EvalContext context) {
    session.requireCondition(logicDepth < MAX_LOGIC_DEPTH, "its recursion or nesting is too deep");
    // A call of a function adds its arguments to the scope, which may copy that.
    session.chargeOperations(1 + context.variables().size() / COPIED_ITEMS_PER_OPERATION);
    logicDepth++;
    try {
      return dispatchLogic(logic, context);
    } finally {
      logicDepth--;
    }
  }

  private Either<Failure, Val> dispatchLogic(ParsedDecisionLogic logic, EvalContext context) {
    return switch (logic) {
      case ParsedLiteralExpression literal -> evaluateValue(literal.expression(), context);
      case ParsedDecisionTable table -> new TableEvaluation(session, table).evaluateTable(context);
      case ParsedContext entries -> {
        chargeList(session, 4L * entries.entries().size());
        yield new ContextEvaluator(this::evaluateLogic).eval(entries, context);
      }
      case ParsedList list -> {
        chargeList(session, list.entries().size());
        yield new ListEvaluator(this::evaluateLogic).eval(list, context);
      }
      case ParsedRelation relation -> {
        chargeList(session, relation.rows().size());
        asJava(relation.rows()).forEach(row -> chargeList(session, row.columns().size()));
        yield new RelationEvaluator(this::evaluateLogic).eval(relation, context);
      }
      case ParsedInvocation invocation -> {
        chargeList(session, invocation.bindings().size());
        chargeRequirements(invocation.invocation());
        yield new InvocationEvaluator(this::evaluateValue, knowledge::eval)
            .eval(invocation, context);
      }
      case ParsedFunctionDefinition function ->
          new FunctionDefinitionEvaluator(
                  (body, scope) -> {
                    chargeArguments(function.parameters().size());
                    return evaluateValue(body, scope);
                  })
              .eval(function, context);
      default -> throw new IllegalArgumentException("Unexpected logic " + logic.getClass());
    };
  }

  private Either<Failure, Val> evaluateValue(ParsedExpression expression, EvalContext context) {
    return evaluateValue(session, expression, context);
  }

  /** The library creates a function for each path through the knowledge requirements. */
  private ParsedBusinessKnowledgeModel chargeRequirements(ParsedBusinessKnowledgeModel model) {
    chargeList(session, 1L + model.requiredBkms().size() + model.parameters().size());
    asJava(model.requiredBkms()).forEach(this::chargeRequirements);
    return model;
  }
}
