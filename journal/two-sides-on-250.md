# Two sides on 250 machines

## The questions
One machine can run 250 stations only with tiny data, and its network costs it next to nothing. So it leaves these open, and the full size depends on them:

1. What does a burst take on 250 one-core stations at `d3ab02e9`? Second opinions never ran there, and the 71 s are a model's.
2. Does such a fleet, with 200 million records, come through the upgrade to two sides and seals, with every answer right?
3. What does the same burst then take, and which step bounds it? A side has half of the cores, and a builder half as many sources.
4. Stations of a large fleet no longer pad their connections to each other. Does a stage start more slowly for that over real delays?

The smallest fleet that answers them is that of [the last run](../docs/scale.md#the-machines): the costs in question grow with the number of stations.
