package io.tierflow.engine.state;

/** Which step an element takes next. The order of the constants is part of the disk format. */
public enum ElementState {
  ACTIVE,
  /** Input mappings, boundary events and the behavior's start are outstanding. */
  ACTIVATING,
  /** Output mappings are outstanding. */
  COMPLETING,
  /** The choice of outgoing flows is outstanding. */
  LEAVING,
  /** The element is removed once it has no children. */
  TERMINATING
}
