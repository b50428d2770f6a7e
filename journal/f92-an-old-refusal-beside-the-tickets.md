# F92: an old refusal stayed beside the tickets

**Who found it.** An independent test of the box office's page.

**How it showed.** One tab's payment was refused, since a second tab had added a seat. The second tab paid. The first then showed the tickets beside "Your payment did not go through."

**Cause.** Only a click cleared the message, and nothing tied it to its order.

**Fix.** The failed payment that [the page now remembers](f91-a-refusal-hid-a-failed-payment.md) names its order, and is forgotten once that is bought.

**Test.** `TestTheNewsThatAPaymentHasFailedGoesWhenAnotherTabPays` in the box office.

**Cost.** None.
