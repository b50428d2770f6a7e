# F91: a refusal hid a failed payment

**Who found it.** An independent test of the box office's page.

**How it showed.** A fan pressed Pay during an outage, and then clicked a sold seat. Her hold ended meanwhile. The page said only "Somebody else has that seat."

**Cause.** Each answer wrote the whole message, and the click's answer came just after the payment's.

**Fix.** The page remembers a failed payment until she asks for something afresh. Other news goes after it.

**Test.** `TestARefusalDoesNotReplaceTheNewsThatAPaymentHasFailed` in the box office.

**Cost.** The message can be two sentences longer.
