package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.expression.DirectNode.ArithmeticOperator;
import io.tierflow.bpmn.json.JsonDocuments;
import java.util.List;
import org.camunda.feel.syntaxtree.Addition;
import org.camunda.feel.syntaxtree.ArithmeticNegation;
import org.camunda.feel.syntaxtree.Conjunction;
import org.camunda.feel.syntaxtree.ConstBool;
import org.camunda.feel.syntaxtree.ConstNull$;
import org.camunda.feel.syntaxtree.ConstNumber;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Disjunction;
import org.camunda.feel.syntaxtree.Equal;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.FunctionInvocation;
import org.camunda.feel.syntaxtree.GreaterOrEqual;
import org.camunda.feel.syntaxtree.GreaterThan;
import org.camunda.feel.syntaxtree.If;
import org.camunda.feel.syntaxtree.LessOrEqual;
import org.camunda.feel.syntaxtree.LessThan;
import org.camunda.feel.syntaxtree.Multiplication;
import org.camunda.feel.syntaxtree.Not;
import org.camunda.feel.syntaxtree.PathExpression;
import org.camunda.feel.syntaxtree.PositionalFunctionParameters;
import org.camunda.feel.syntaxtree.Ref;
import org.camunda.feel.syntaxtree.Subtraction;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Translates syntax trees that use only the common operations to {@link DirectNode} trees. */
final class DirectCompiler {
  /** Bounds the stack, and the repeated evaluation of the operands of a concatenation. */
  private static final int MAX_NODE_COUNT = 100;

  private static final DirectNode NULL = new DirectNode.Constant(RawJson.NULL);
  private static final DirectNode ZERO = new DirectNode.Constant(JsonDocuments.encodeLong(0));

  private boolean supported = true;
  private int propertyCount;

  private DirectCompiler() {}

  /** Returns null if the expression has an operation that only feel-engine implements. */
  static @Nullable DirectNode compileExpression(FeelSyntax syntax) {
    if (syntax.nodeCount() > MAX_NODE_COUNT) {
      return null;
    }
    DirectCompiler compiler = new DirectCompiler();
    DirectNode root = compiler.translateExpression(syntax.root());
    return compiler.supported && syntax.nodeCount() + compiler.propertyCount <= MAX_NODE_COUNT
        ? root
        : null;
  }

  private DirectNode translateExpression(Exp expression) {
    return switch (expression) {
      case ConstNull$ _ -> NULL;
      case ConstBool bool -> new DirectNode.Constant(RawJson.encodeBoolean(bool.value()));
      case ConstString string ->
          new DirectNode.Constant(JsonDocuments.encodeString(string.value()));
      case ConstNumber number when number.value().isValidLong() ->
          new DirectNode.Constant(JsonDocuments.encodeLong(number.value().longValue()));
      case Ref reference -> translateReference(CollectionConverters.asJava(reference.names()));
      case PathExpression path ->
          new DirectNode.Property(translateExpression(path.path()), path.key());
      case Addition sum -> translateArithmetic(ArithmeticOperator.ADD, sum.x(), sum.y());
      case Subtraction difference ->
          translateArithmetic(ArithmeticOperator.SUBTRACT, difference.x(), difference.y());
      case Multiplication product ->
          translateArithmetic(ArithmeticOperator.MULTIPLY, product.x(), product.y());
      case ArithmeticNegation negation ->
          new DirectNode.Arithmetic(
              ArithmeticOperator.SUBTRACT, ZERO, translateExpression(negation.x()));
      case Equal test ->
          new DirectNode.Equality(translateExpression(test.x()), translateExpression(test.y()));
      case LessThan test ->
          new DirectNode.Ordering(
              translateExpression(test.x()), translateExpression(test.y()), false);
      case LessOrEqual test ->
          new DirectNode.Ordering(
              translateExpression(test.x()), translateExpression(test.y()), true);
      case GreaterThan test ->
          new DirectNode.Ordering(
              translateExpression(test.y()), translateExpression(test.x()), false);
      case GreaterOrEqual test ->
          new DirectNode.Ordering(
              translateExpression(test.y()), translateExpression(test.x()), true);
      case Conjunction and ->
          new DirectNode.Junction(
              translateExpression(and.x()), translateExpression(and.y()), false);
      case Disjunction or ->
          new DirectNode.Junction(translateExpression(or.x()), translateExpression(or.y()), true);
      case Not not -> new DirectNode.Negation(translateExpression(not.x()));
      case If choice ->
          new DirectNode.Conditional(
              translateExpression(choice.condition()),
              translateExpression(choice.statement()),
              translateExpression(choice.elseStatement()));
      case FunctionInvocation call
          when call.params() instanceof PositionalFunctionParameters arguments ->
          translateCall(call.function(), CollectionConverters.asJava(arguments.params()));
      default -> markUnsupported();
    };
  }

  private DirectNode translateReference(List<String> names) {
    DirectNode node = new DirectNode.Variable(names.getFirst());
    for (String name : names.subList(1, names.size())) {
      node = new DirectNode.Property(node, name);
      propertyCount++;
    }
    return node;
  }

  private DirectNode translateArithmetic(ArithmeticOperator operator, Exp left, Exp right) {
    return new DirectNode.Arithmetic(
        operator, translateExpression(left), translateExpression(right));
  }

  private DirectNode translateCall(String function, List<Exp> arguments) {
    return switch (function + "/" + arguments.size()) {
      case "modulo/2" ->
          translateArithmetic(ArithmeticOperator.MODULO, arguments.get(0), arguments.get(1));
      case "count/1" -> new DirectNode.Count(translateExpression(arguments.getFirst()));
      case "not/1" -> new DirectNode.Negation(translateExpression(arguments.getFirst()));
      case "is defined/1" ->
          new DirectNode.Negation(
              new DirectNode.Equality(translateExpression(arguments.getFirst()), NULL));
      default -> markUnsupported();
    };
  }

  private DirectNode markUnsupported() {
    supported = false;
    return NULL;
  }
}
