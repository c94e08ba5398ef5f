# What a fault costs at two billion cells

## The question

On one machine a lost worker costs no tick. At 3dd28d8b, on 50 machines of 8 cores, one destroyed machine stopped the ticks for up to 4.5 s, and five for 11 s.
What does each kind of fault cost with the faster tick, which step of the recovery takes that time, and how soon is the lag made up?
One machine cannot say: a crew's loads and replays are bound by 50 real links, disks and shared hosts.
