# access-8: A player could add a line to a worker's log

Found by the independent, model-run tester `browser`. A payload with a line break appeared as a line of its own, if the
plug-in's decoder quoted it in an exception.

**Cause.** Reasons, machine labels and stack traces were logged verbatim.

**Fix.** The log pattern indents every line of an event but the first, so it covers all callers on all nodes.

**Cost.** Stack traces are indented by one more tab.

**Test.** `LoggingTest`.
