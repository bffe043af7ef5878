/** Deterministic fakes of the runtime interfaces, which run on one thread in virtual time. */
@NullMarked
package io.tierflow.runtime.testing;

import org.jspecify.annotations.NullMarked;
