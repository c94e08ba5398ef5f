# The audit of the finished source

A model that wrote none of the code recorded what clients sent and got while nodes failed under load, and checked the record against each promise.
It found [one wrong answer](bugs/bug-amendment-forgot-published-ticks.md), which is fixed. Its counts are still to be added.
