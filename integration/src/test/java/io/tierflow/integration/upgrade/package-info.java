/** Runs this build beside a test build of the next feature level. */
@NullMarked
package io.tierflow.integration.upgrade;

import org.jspecify.annotations.NullMarked;
