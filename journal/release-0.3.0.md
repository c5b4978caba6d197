# The checks of 0.3.0

The whole audit first passed on ffed129, with seed 90393 and beside other work, at a load average of about 60. It had 40 scenes and 503,973 requests, and broke no rule.
