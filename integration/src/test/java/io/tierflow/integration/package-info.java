/** Tests of the assembled product. */
@NullMarked
package io.tierflow.integration;

import org.jspecify.annotations.NullMarked;
