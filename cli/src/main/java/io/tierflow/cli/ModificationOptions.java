package io.tierflow.cli;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.Modification;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The instructions of a modification: a picocli mixin. */
final class ModificationOptions {
  @Option(
      names = "--skip",
      paramLabel = "ELEMENT",
      description =
          "End this element, and take its outgoing flows. An ELEMENT is an id, or the key of one instance of it.")
  List<String> skippedElements = new ArrayList<>();

  @Option(
      names = "--move",
      paramLabel = "ELEMENT=ID",
      description =
          "End the first element, and activate the second once for each of its instances.")
  List<String> moves = new ArrayList<>();

  @Option(names = "--activate", paramLabel = "ID", description = "Add a token at this element.")
  List<String> activatedIds = new ArrayList<>();

  @Option(
      names = "--terminate",
      paramLabel = "ELEMENT",
      description = "End this element without a successor.")
  List<String> terminatedElements = new ArrayList<>();

  @Option(
      names = "--ancestor",
      paramLabel = "KEY",
      description = "For --activate: the instance of a scope, below which all scopes are new.")
  long ancestorKey;

  @Option(
      names = "--scope",
      paramLabel = "ID",
      description =
          "The activated element or enclosing scope that gets the variables. Default: the process.")
  String scopeId = "";

  @Mixin VariableOptions variableOptions = new VariableOptions();

  Modification createModification() throws IOException {
    String variables = variableOptions.readVariables();
    if (!variables.isEmpty() && moves.isEmpty() && activatedIds.isEmpty()) {
      throw new CommandException("Variables are set by an activation. Add --activate or --move");
    }
    Activation.Builder activation = Activation.newBuilder();
    if (!variables.isEmpty()) {
      activation
          .addVariablesBuilder()
          .setScopeId(scopeId)
          .setVariables(ByteString.copyFromUtf8(variables));
    }
    Modification.Builder modification = Modification.newBuilder();
    for (String move : moves) {
      List<String> sides = splitPair("--move", move);
      modification
          .addMovesBuilder()
          .setSource(parseSelector(sides.getFirst()))
          .setTarget(activation.setElementId(sides.getLast()))
          .setAncestorRule(ElementMove.AncestorRule.INFERRED);
    }
    activatedIds.forEach(
        id -> modification.addActivations(activation.setElementId(id).setAncestorKey(ancestorKey)));
    skippedElements.forEach(element -> modification.addSkips(parseSelector(element)));
    terminatedElements.forEach(element -> modification.addTerminations(parseSelector(element)));
    if (modification.getAllFields().isEmpty()) {
      throw new CommandException("Give at least one of --skip, --move, --activate and --terminate");
    }
    return modification.build();
  }

  static List<String> splitPair(String option, String pair) {
    List<String> sides = List.of(pair.split("=", 2));
    if (sides.size() < 2 || sides.contains("")) {
      throw new CommandException(
          "%s needs two parts joined by '=', but is '%s'".formatted(option, pair));
    }
    return sides;
  }

  /** No BPMN id begins with a digit. */
  private static ElementSelector parseSelector(String element) {
    Long key = Longs.tryParse(element);
    return key == null
        ? ElementSelector.newBuilder().setElementId(element).build()
        : ElementSelector.newBuilder().setElementInstanceKey(key).build();
  }
}
