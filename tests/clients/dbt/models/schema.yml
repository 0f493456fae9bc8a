version: 2
sources:
  - name: shop
    schema: public
    tables:
      - name: sale
models:
  - name: daily_total
    columns:
      - name: sold_on
        data_tests: [unique, not_null]
