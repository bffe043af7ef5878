# A `formId` expression gives the task no form

**Found by** an independent test of 0.4.0.

**Symptom.** `formId="=formName"` deployed, and the task's form was 404.

**Cause.** The header evaluated the attribute, and the lookup used its text.

**Fix.** The lookup evaluates it too. An expression in a start event's `formId` or in a form's `versionTag` never worked, and is refused in new deployments.

**Cost.** One more evaluation for a task with a form.

**Test.** `UserTaskTest.reportsTheKeyOfTheBoundForm`, `IgnoredSettingsTest.refusesAnExtensionThatItsOwnerWouldIgnore`.
