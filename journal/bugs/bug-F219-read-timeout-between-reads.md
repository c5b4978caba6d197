# F219: The read timeout ran while the app was not reading

The second client tester found it. The backend paused for longer than the read timeout while the app was busy with the first part,
and the next read failed although its data had come.

**Cause.** The bindings read one chunk ahead, and the client timed that read.

**Fix.** The interceptor's requests have the extension `UntimedBody`, which lifts the client's limit when the response is handed
over. The interceptor times each read itself. The limit cannot be off from the start, as it also bounds a stalled upload.

**Cost.** None is known.

**Test.** `OkHttpBodiesTest.kt`: "the read timeout does not run between reads", and "the read timeout ends a read". In the client,
`after_upload::an_untimed_body_outlasts_its_stall_limit`.
