# S-203. Scaled counts of few samples were scaled again

**Fixed.** The evidence that counts are scaled already is weighed by the rate.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. With 1 to 10 samples a record at 1 in 1,000, answers were 1,000 times too high.

## Cause

`ScaledCountDetector` wanted 30 different multiples of the rate, which suits a rate of 2.

## Fix

Each different multiple divides the chance by the rate, and each further flow of exactly one scaled sample halves it. At one in a billion the switch is `missing`. A count that is no multiple begins the test again ([I-306](I-306-one-unscaled-record.md)).

## Test

`MisleadingRecordsTest.scaledCountsOfFewSamplesAreNotScaledAgain`, with its healthy twin. A case like the first passes on real processes.

## Cost

An exporter is believed until it has sent about four different counts or 20 flows, at 1 in 1,000.
