/** Executes client requests, each at most once. */
@NullMarked
package io.tierflow.engine.request;

import org.jspecify.annotations.NullMarked;
