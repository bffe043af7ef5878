package io.tierflow.engine.state.instance;

/** Receives each write of a local variable in one transaction. */
public interface VariableListener {
  void onVariableSet(Element scope, String name, byte[] value);

  /** The last write of {@code name} in {@code scope} has been undone. */
  void onVariableReverted(Element scope, String name);
}
