# Where does the time go when all of Harborlight runs on 24 machines?

Date: 2027-01-10. Status: current.

**The question, written before the machines were borrowed.** Release 0.4 collapsed under all of Harborlight with no fault, and [its loops have been bounded since](overloads-that-end.md).
Does the load now hold on 24 machines of 8 cores: in health, with one machine killed, and with a zone dark? And what do requests wait for there?

One machine cannot say. It holds a sixth of the load. With 24 nodes as processes it has the messages, but neither the series nor a network, and no machine that is slower than another.
The nodes alone took 68 to 110 cores last time, so nothing smaller than the 24 machines will do.
