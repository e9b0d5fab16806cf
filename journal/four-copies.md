# A fourth copy in large fleets

With three copies, a tenth of 250 stations down takes a whole group one time in four ([placement](placement.md)), and
then every large call waits. The aim was one time in a hundred.
