package io.tierflow.bpmn.expression;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.DirectNumbers.Operator;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.camunda.feel.syntaxtree.Addition;
import org.camunda.feel.syntaxtree.ArithmeticNegation;
import org.camunda.feel.syntaxtree.Comparison;
import org.camunda.feel.syntaxtree.Conjunction;
import org.camunda.feel.syntaxtree.ConstBool;
import org.camunda.feel.syntaxtree.ConstContext;
import org.camunda.feel.syntaxtree.ConstList;
import org.camunda.feel.syntaxtree.ConstNull$;
import org.camunda.feel.syntaxtree.ConstNumber;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Disjunction;
import org.camunda.feel.syntaxtree.Division;
import org.camunda.feel.syntaxtree.Equal;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.Filter;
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
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/** Translates syntax trees that use only the common operations to {@link DirectNode} trees. */
final class DirectCompiler {
  /** Bounds the stack. */
  private static final int MAX_NODE_COUNT = 100;

  private static final int MAX_LITERAL_DIGITS = 16;

  private static final DirectNode NULL = new DirectNode.Constant(RawJson.NULL);
  private static final DirectNode ZERO = new DirectNode.Constant(JsonDocuments.encodeLong(0));

  private boolean supported = true;
  private int propertyCount;
  private int translatedCount;
  private int filterDepth;

  /** The earlier entries of the enclosing context literals, which would shadow variables. */
  private final List<String> boundNames = new ArrayList<>();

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
    translatedCount++;
    return switch (expression) {
      case ConstNull$ _ -> NULL;
      case ConstBool bool -> new DirectNode.Constant(RawJson.encodeBoolean(bool.value()));
      case ConstString string ->
          new DirectNode.Constant(JsonDocuments.encodeString(string.value()));
      case ConstNumber number when number.value().isValidLong() ->
          new DirectNode.Constant(JsonDocuments.encodeLong(number.value().longValue()));
      case ConstNumber number
          when number.value().precision() <= MAX_LITERAL_DIGITS
              && Math.abs(number.value().scale()) <= MAX_LITERAL_DIGITS ->
          new DirectNode.Constant(DirectNumbers.encodeDecimal(number.value().bigDecimal()));
      case ConstList list ->
          translateCall(DirectContainers::joinList, CollectionConverters.asJava(list.items()));
      case ConstContext context -> translateContext(CollectionConverters.asJava(context.entries()));
      case Filter filter -> translateFilter(translateExpression(filter.list()), filter.filter());
      case Division quotient -> translateArithmetic(Operator.DIVIDE, quotient.x(), quotient.y());
      case Ref reference -> translateReference(CollectionConverters.asJava(reference.names()));
      case PathExpression path ->
          new DirectNode.Property(translateExpression(path.path()), path.key());
      case Addition sum -> translateArithmetic(Operator.ADD, sum.x(), sum.y());
      case Subtraction difference ->
          translateArithmetic(Operator.SUBTRACT, difference.x(), difference.y());
      case Multiplication product ->
          translateArithmetic(Operator.MULTIPLY, product.x(), product.y());
      case ArithmeticNegation negation ->
          new DirectNode.Arithmetic(Operator.SUBTRACT, ZERO, translateExpression(negation.x()));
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
    DirectNode node =
        boundNames.contains(names.getFirst())
            ? markUnsupported()
            : new DirectNode.Variable(names.getFirst());
    for (String name : names.subList(1, names.size())) {
      node = new DirectNode.Property(node, name);
      propertyCount++;
    }
    return node;
  }

  private DirectNode translateArithmetic(Operator operator, Exp left, Exp right) {
    return new DirectNode.Arithmetic(
        operator, translateExpression(left), translateExpression(right));
  }

  private DirectNode translateContext(List<Tuple2<String, Exp>> entries) {
    int outerCount = boundNames.size();
    List<DirectNode> values = new ArrayList<>();
    for (Tuple2<String, Exp> entry : entries) {
      values.add(translateExpression(entry._2()));
      boundNames.add(entry._1());
    }
    List<String> names = List.copyOf(boundNames.subList(outerCount, boundNames.size()));
    boundNames.subList(outerCount, boundNames.size()).clear();
    if (Set.copyOf(names).size() < names.size()) {
      return markUnsupported();
    }
    return new DirectNode.Call(
        (arguments, lookup) -> {
          List<JsonVariable> properties = new ArrayList<>(names.size());
          for (int index = 0; index < names.size(); index++) {
            properties.add(new JsonVariable(names.get(index), arguments.get(index)));
          }
          return DirectContainers.checkContainer(JsonDocuments.joinObject(properties), lookup);
        },
        values);
  }

  /** feel-engine evaluates any other filter without an item first, to see if it is an index. */
  private DirectNode translateFilter(DirectNode list, Exp filter) {
    if (filter instanceof ConstNumber index
        && index.value().isValidInt()
        && index.value().intValue() > 0) {
      return new DirectNode.Item(list, index.value().intValue());
    }
    int startCount = translatedCount;
    filterDepth++;
    DirectNode condition =
        filter instanceof Comparison ? translateExpression(filter) : markUnsupported();
    filterDepth--;
    return new DirectNode.Selection(list, condition, translatedCount - startCount);
  }

  private DirectNode translateCall(DirectFunction function, List<Exp> arguments) {
    return new DirectNode.Call(
        function, arguments.stream().map(this::translateExpression).toList());
  }

  private DirectNode translateCall(String function, List<Exp> arguments) {
    String signature = function + "/" + arguments.size();
    DirectFunction builtIn = DirectFunction.BY_SIGNATURE.get(signature);
    return switch (signature) {
      case "modulo/2" -> translateArithmetic(Operator.MODULO, arguments.get(0), arguments.get(1));
      // It shows a number's trailing zeros, which direct arithmetic does not keep.
      case "string/1" ->
          filterDepth == 0 && arguments.getFirst() instanceof Ref
              ? translateCall(requireNonNull(builtIn), arguments)
              : markUnsupported();
      case "count/1" -> new DirectNode.Count(translateExpression(arguments.getFirst()));
      case "not/1" -> new DirectNode.Negation(translateExpression(arguments.getFirst()));
      case "is defined/1" ->
          new DirectNode.Negation(
              new DirectNode.Equality(translateExpression(arguments.getFirst()), NULL));
      default -> builtIn == null ? markUnsupported() : translateCall(builtIn, arguments);
    };
  }

  private DirectNode markUnsupported() {
    supported = false;
    return NULL;
  }
}
